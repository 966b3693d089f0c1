# Checks that changed with sinks that fail alone

- **The simulator's mends** (`world/mending.rs`) assert that a job which stands still is never refused as being behind. That now has one exception, which only the drills of `outages.rs` can reach: a simulated outage has failed a call,
  and a user's sink has saved, or been permitted, more than its snapshot has. Such a sink cannot get past that without its destination, so a mend that would change those tokens is rightly refused. Every other seed is judged as before.
- **A sink's first temporary error** excuses a lost run, as a panic does. A drill checks that there is just one. No check of starvation, stalls, checkpoints or freed input is excused during an outage.
- **Work beside a lane** now takes its virtual time there. Saving a state takes none, so no earlier seed changes.
- **`test_a_sink_has_each_row_once_after_a_kill_a_stall_and_a_failure`** required a new run for every `connect`. It now requires that just one comes in the same run as the last: that after the stall. Its check of the rows is the same.
- **`a_temporary_error_is_a_stall_and_any_other_fails`** took a second failed run for the second try. It now waits for the sink to start again, and requires that only one run has failed.

**Checked by a tester (a model) who did not write it.** All five are as strict as before, by reading. The simulator's exception asks only that some outage has failed a call, and not that this very sink is down, but no other seed has outages.
The two tests of retries now pin the number of runs exactly. In 28 random runs of outages among `set`s, mends, kills, freezes, drains and a stop, every table had the right rows, and never had a wrong one.
