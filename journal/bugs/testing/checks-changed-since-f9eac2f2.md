# Checks that changed since f9eac2f2

**Judged by** a reviewer (a model) who had written none of them, by reading. It ran none.
It read every test, simulator check and promise that lost or changed a line, up to 353f2429. Nothing changed in `.ci`, the history check or `frozen.txt`, and no script was deleted.

None is left looser without cause.

## Repaired on review

| check | flaw | now |
| --- | --- | --- |
| `ledgers/export_of_a_cancelled_job_costs_the_night_its_samples`, which is new | It had stopped requiring that an export exits 0, so it could pass with no trigger | One must exit 0 |
| seven scripts about `stop` in `core/` | They passed `--drop-input` at once, which hid a plain `stop` that waits for ever | A plain `stop` comes first, and both share the old limit |
| `feeds/recorded_stop_never_finishes_within_a_token` | Any note on stderr passed, though `stop` exits 0 and the job does not finish | It is an expected failure |

## Looser, with cause

| check | change | cause | what it could hide |
| --- | --- | --- | --- |
| those seven scripts about `stop` | They add `--drop-input` if `stop` asks for it. Limits and verdicts are the same | They required that input be given up unasked | A `stop` that asks needlessly. One such case is an expected failure |
| `changes/stop_waits_for_ever_for_a_filtered_generator`, `a_stop_is_quick_behind_many_loops_that_never_drain` | They pass that flag at once | The same | Little. The next script tries a plain `stop` behind a filter |
| `records/stop_deletes_the_input_that_it_has_passed_over` | `stop` may exit 1 and name the flag | It required exit 0 | Nothing. A mend must then save every byte |
| `connectors/sink_whose_database_has_moved_cannot_be_mended` | It follows a refusal that names `--keep-state` | The new sink writes rows again, which needs the user's word | A mend that asks needlessly. Every row is still compared |
| the simulator's `check/promptness.rs` | Behind a quiet source, a queue must grow only within `Claim::Early` | It required growth that [took the promised half](../core/core-late-feeder-takes-the-promised-half.md) | A sink that starves beside free memory. The check asks the product's own budget, so only a unit test holds that limit |
| its `world/worker.rs` | A slow takeover lifts the limit on adoption | The winner is frozen for longer than that limit | Nothing. Only drills have slow takeovers |
| `known/_lags.py` | The sender must be under 25 ms late only if the night has a flaw | A flawless night failed in its set-up. No judged limit changed | A late sender that blurs the planned lag, so that the case is not tried |
| `restores/killed_bystander_keeps_a_whole_stream_open` | It passed, and is now an expected failure | Its fix was undone, since that ended a crashed producer's stream for good | Nothing: it is a known issue |
| the holders' `a_stopped_jobs_backlog_costs_a_running_one_nothing` | This expected failure is deleted | The fix needs a store, which that simulator lacks | No simulator has the move of a backlog. `antennas/stopped_jobs_backlog_costs_a_night_its_samples` asks more, but with no faults |
| `halts/_job_resumed_from_the_store_costs_the_night_its_samples`, which is new | CI skips it | A busy machine spoils its set-up | Its fix has no test in CI. Nor has that of `ledgers/_nobody_takes_over_a_cancelled_job_while_the_night_waits` |
| `timed.txt` | Five more scripts run apart | Three are new, and two were expected failures. Their limits are the same | Faults that need crowded cores |
| `docs/promises.md` | A stopped job gives way only while etcd answers | The limit was there, and is now stated | Nothing: it is also a known issue |

## As strict, or stricter

| check | change | verdict |
| --- | --- | --- |
| the lines that left `open.txt`, and four drills that lost their marks | They must pass | Stricter. But see the next section |
| the holders' `sim/job.rs` | Its reader drops a read, and follows the map, once its lease is over | As strict. `Array::read` does the same, but the drill tests this copy of the rule |
| `frames_that_come_too_late` | It counts only those frames set aside that are gaps | Stricter. Its old cases have the same disks |
| the simulator's seeds | A third plan beside the leader | Stricter, with the same checks. Those seeds have other schedules. Only drills have `--drop-input` |
| `core/standing_spill_blocks_checkpoints` | Its second half has another backlog that no checkpoint can hold | As strict. The old one required a bug that is fixed. The new one needs an open bug too |
| `core/shared_backlog_is_restored`, `guards/clusters_etcd_has_an_open_peer_port` | Their steps moved to shared files | The same |
| `inputs/edited_script_of_a_command_cannot_be_mended_in` | Any of eight trials may show the bug | Stricter |
| `antennas/stopped_jobs_backlog_costs_a_night_its_samples` | A backlog of 30 s, and not 29 | Stricter |
| `a_copy_that_lacks_any_needed_object_is_not_whole` | A copy must have the job's graph | Stricter. The old one required a bad outcome |
| `a_running_job_whose_leader_is_silent_is_paused` | The job starts in its leader's record | The same two assertions |
| `_harness/verdicts.py`, and two scripts' messages | A verdict is one line | The same exit codes |
| `known/_skies.py`, `clock-rule/sky_tells_a_step_from_a_delay` | They import NumPy's generators first | The same samples |
| the sums in `wire.rs` | They changed, and the protocol stays 12 | As that test allows, since 12 is not released |
| `costs.txt`, `check/durable.rs`, `races.rs`, and the tests that build a `TokenSpan` or a plan | They follow the code | As strict |
| the other rows of `docs/promises.md` | A mend and a mended job wait, where they were refused or failed. A stop asks. Three new disks wait for `give-up` | Stricter |

## Right only by a message or a refusal

| script | what still happens |
| --- | --- |
| `feeds/recorded_stop_ends_short_what_it_was_told_to_fill` | A recorded `--fill-gaps` is not carried out. The job waits until it is given again |
| `chores/going_back_makes_gaps_of_samples_that_other_listeners_hold` | The samples are on three disks, and are saved as zeros, now with a `lost` event. That is a known issue with no test |
| `deadlocks/long_initial_list_takes_the_leader_past_its_memory` | Its job used to run, past the cap. It is now `out_of_memory` before it starts |
| `deadlocks/more_jobs_than_fit_take_a_worker_past_its_memory` | About 240 jobs run, where 624 did. Its smaller twin would pass if none ran |
| `reports/why_needs_more_than_the_manual_gives_it` | The manual no longer gives that command |

The scripts about drains, mends that move keys or misread records, and stops that ask, also pass by a refusal. There the refusal is what is promised.

## Likely to fail now and then

| test | why |
| --- | --- |
| `known/frozen_minio_server_stops_all_saving` | The likeliest. It passed 39 runs of 39, but took 20 to 56 s of its 60, and 5 of 32 timed runs took over 54. Its times come in steps of about 10 s |
| `ledgers/resumed_job_costs_a_timely_night_its_samples` | It allows no zeros in 60 s at a lateness of 0.3 s, and does not check its sender. It now runs apart |
| `ledgers/export_of_a_cancelled_job_costs_the_night_its_samples` | A whole export takes about 36 s, so there may be only one. The script says that a busy machine can make one fail, and not why |
| the other scripts in `ledgers/` and `halts/` | They act by the clock, on disks that hold under a minute |
| `deadlocks/quiet_source_starves_a_sink_once_for_each_antenna`, `known/feeder_waits_for_input_that_is_freed` | They allow 6 and 5 s by the clock |
