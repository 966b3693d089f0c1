# A panic's backtrace took a worker past `--memory`

- **Found by:** A developer (a model). It was a known issue.
- **How it showed:** With `RUST_BACKTRACE=1`, a stage's panic took an idle worker of 64 MiB to 65.
- **Cause:** Naming the frames reads the symbols of the program and unpacks the C library's debug files. Even a trivial program takes 41 MiB for that, and keeps 33, which cannot be freed or refused.
- **Fix:** A worker prints the backtrace only if its allocator's slack is 64 MiB or more, and it has room for that and its program file. Otherwise it prints the message, the place and why.
- **Test:** `a_panics_backtrace_keeps_to_the_cap`.
- **Cost:** No backtraces on workers under 1 GiB. `kahn reference` always prints them.
