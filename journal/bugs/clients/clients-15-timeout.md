# A command under `timeout` outlived `cancel` and its memory limit

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** It reached 409 MiB on a worker of 256.
- **Cause:** Only the guard's group was killed, and only the first thread's living children were metered.
- **Fix:** Descendants are remembered by their open folders in /proc, which survive being orphaned and never mean a later process.
  The machine is searched twice a second for members of the two groups. All are killed, and the guard knows the program's group
  too. A command's standard error, which had no bound, keeps only its last 64 KiB.
- **Test:** `tests/bugs/clients/command_under_timeout_escapes.py`.
- **What failed, and what is left:** `getpgid` gives 0 for the kernel's threads, which its wrapper cannot return, so the group is
  read from `stat`. A process that starts a session of its own and is orphaned within 10 ms is not found.
