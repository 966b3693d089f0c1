# A `set`, a mend or a stop just after a recovery fell before an ending that had been seen

Found by testers (models), in five forms. The scripts are in `tests/bugs`.

| how it showed | script |
| --- | --- |
| A `set` was logged, but 18 of its tokens never reached the sink | `spares/set_after_a_restart_is_lost_behind_a_gather`, `spares/set_after_a_restart_is_lost_behind_an_ended_stage` |
| After a mend, a fork's branches had 317 and 300 tokens | `spares/mend_after_a_restart_gives_a_forks_branches_other_tokens` |
| A `set` ended a job with no loop as `deadlocked` | `spares/set_during_a_replacement_ends_in_a_false_deadlock` |
| A stop lost what a stage writes at its end | `leads/stop_after_a_restart_loses_what_a_stage_writes_at_its_end` |
| A mend froze every sink for a minute | `spares/mend_during_a_replacement_freezes_the_job` |

- **Cause:** A reader's floor could be past its input's end while the writer's was before it. No count of tokens shows that, so nothing was left to replay. And only a stop asked the frontier
  whether a new life had yet to end again.
- **Fix:** No floor holds an ending until a checkpoint that was ordered after it is committed, since that logs how far the run had come. A `set` and a mend wait for the frontier too.
  Three special cases in the check of floors went. [The decision](../../decisions/floors-and-endings.md) has the options.
- **Tests:** Those scripts, and the simulator's `drills/endings.rs`.
- **Cost:** A floor passes an ending one checkpoint later, which is up to 4 s in an idle job, or more behind a backlog. A new life whose reader has ended has no floor until then.

## A floor forgot that it did not know where a sink had ended

Seed 1471 of the simulator found this, once floors rose at other times. A sink whose ending is in the log, but in no snapshot, is marked as having read an unknown number of tokens. While its input
was still open for a replay, the mark was not stored, so the floor came back with a number. Such a snapshot is now stored in the form that has the mark, which every release reads.
