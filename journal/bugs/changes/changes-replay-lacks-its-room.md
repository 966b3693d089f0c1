# After a recovery, a replay went at the pace of a slow clock

Found by testers (models), and known in part before. The scripts are in `tests/bugs`.

| how it showed | script |
| --- | --- |
| After one drain a night took no checkpoints, filled its disks and lost 29 of its 70 s | `leads/night_loses_samples_after_a_spare_takes_over_a_backlog` |
| No input was freed, mends were refused, and the next drain hung | `spares/no_checkpoint_after_a_spare_takes_a_full_queue`, `spares/second_drain_never_returns_after_a_spare_takes_a_full_queue`, `history/no_checkpoint_for_minutes_after_a_spare_takes_over_a_backlog`, `history/mend_is_refused_just_after_a_spare_takes_over` |
| A sink that had been on time saved nothing for ten minutes | `history/live_sink_saves_nothing_for_minutes_after_one_kill` |
| `stop`, `set` and `drain` hung | `spares/stop_hangs_after_a_kill_beside_a_slow_branch`, `history/stop_hangs_after_a_drain_behind_a_fork_with_a_slow_branch`, `history/drain_hangs_while_a_fork_replays_behind_a_slow_branch` |
| With no fault, a sink stood still for 20 minutes | `spares/sink_stands_still_unexplained_when_slack_is_taken_back` |

- **Cause:** A backlog lay in slack or in a window, which no snapshot has. The next run or life lacked that room, and a queue grew only if nobody read it. While a writer had kept tokens to send again,
  every checkpoint was spoiled. In the last case slack was halved at once, and the writer waited until all that was read.
- **Fix:** [A replay follows its waits](../../decisions/room-for-a-replay.md), and the queue that holds it up gets room. A mend waits until kept tokens are sent. Slack is taken back by at most what is read in 2 s.
  The status names a replay that prevents checkpoints, and a drain gives up waiting for one after 15 s.
- **Tests:** Those scripts, and the simulator's `drills/replays.rs`.
- **Cost:** A replay that lasts over a second may fill up to the discretionary part of memory with slack. A slow reader's backlog shrinks more slowly.

## What a tester (a model) found in that fix

| how it showed | cause | fix | script |
| --- | --- | --- | --- |
| Each restart quadrupled a standing backlog. This was never released | A queue gained three times what it held, and its writer filled that | It gains little at a time, by what this replay has gained so far | `faults/each_restart_quadruples_a_backlog` |
| After a kill, a sink saved no new input for 20 minutes | The checkpoint had the whole backlog, so nothing was to replay, and the queue came back with 1.5 MiB in 32 KiB | A restored queue with no stated capacity gets slack for what it holds. Its first review had also taken it for empty, and cut even a grown share | `faults/sink_stands_still_after_a_restart_with_nothing_to_replay` |
