# Checks that changed since 354aa458

**Judged by** a reviewer (a model) who had written none of them, by reading. It ran none.
It read every test, simulator check and promise that lost or changed a line, up to 8b89f208. Nothing changed in `.ci`, the history check or `frozen.txt`, and no script was deleted.

## Looser

| check | change | was the old one wrong? | what it could hide |
| --- | --- | --- | --- |
| the simulator's `check/input.rs` | A reader that began open lowers the count of used input before its run is whole, while the log has an open sink | Yes. It demanded the freeing of input that is not known to be used, which must be kept | Used input that stays on a disk, if the last run is never whole. It must still be freed up to where that run began. The check against freeing too much is the same |
| `tools/slow_deletes_keep_a_restore_from_going_back` | `init` may refuse once, and name `--go-back`. The end state is the same | Yes. `tools/failed_deletes_make_a_restore_undo_a_command` leaves the same objects, and needs the opposite | A restore that asks needlessly, since only its control forbids that. A refusal must leave every object as it was |
| `mend_copies` in `own_kinds/mending.rs` | It passes `--keep-state` for twelve copies | No. That mend needed no flag, and [the fix](../changes/changes-keys-moved-behind-a-fork.md) records this cost | Only that refusal, since nothing else reads the flag. Every total is still compared, and a lone copy gets no flag |
| `core/mend_is_refused_behind_an_ended_branch` | The mend may also succeed | Yes. It required an open bug | A mend that exits 0 and never takes effect. Both branches must still agree |
| `live/lost_rack_takes_two_listeners_or_restarts_the_night` | Balancing is on, and a `recovery` must name its spares, which is stricter. But a `move` excuses the workers that it sets back | No | A restart that has no `recovery` event, if the whole job has also moved since the fault |
| `a_header_reads_the_same_however_it_was_typed` | One DADA header states 4 bytes of 4, and not 2 | No. [The fix](../files/dada-junk-after-its-size.md) refuses such files on purpose, and a test demands that | Nothing more. A script shows that a job which has begun still plays one |
| `a_sky_that_changes_keeps_its_gains_and_its_beams` | With an unlisted source, it asks nothing of the flags. With a vanished one it demands weight | Yes. It required that sound data be flagged | Nothing: gains must still stay within 1%. The right outcome is an expected failure |
| `ten_deaths_among_400_lose_a_floor_at_most_one_time_in_nine` | No lower bound | Yes. It required losses | Nothing. The strict form is an expected failure |
| the simulator's `world/worker.rs` | It asks a worker for its keeper. So a leader's own is checked, which is stricter, but the others' are taken on their word | It had a blind spot | A worker that has had no keeper, and misses the order that names one |
| `timed.txt` | `known/route_that_returns_slower_loses_the_antenna` now runs apart | Its set-up failed in CI: the sender was 33 ms late, where 25 are allowed. No judged limit changed | Frames that this case loses only on crowded cores. Other scripts with that sender stay in the crowd |
| `live/moved_store_with_a_link_loses_its_disks` | Its control runs `init --restored --take-over` | Yes. The manual already asked for that, and a copy no longer gets an absent original's disks | Nothing. The judged trial, with the link, is the same |
| `a_swap_that_lasts_regains_no_weight`, which is new since 354aa458 | With its fix undone, the others' weight is an expected failure. It also lost its case of 20 integrations, and keeps that of 50 | No. **No cause was given for dropping that case.** It has since been put back, and passes | Wrong baselines that have weight 200 s after a swap |
| `docs/promises.md` | A job whose start is gone gets exit 1 while a former holder is away | Yes: that holder may have the start | Nothing |

## As strict, or stricter

| check | change | verdict |
| --- | --- | --- |
| the holders' planted bugs | Five searches start 5 to 111 seeds later | As strict. Each new start is within the old window of 400, and the seed must pass without the bug. Two searches start beyond seed 3,500, and CI runs 100 sound seeds, so those say little of how well the seeds reach their rules. `CopyTail` still has no other test |
| the planted bug `CutOff` | A fifth of the seeds end with one more fault, and a search must catch it | Stricter. Its drill stays |
| `check/causes.rs`, `regrowth.rs` and `picture.rs` | A growth for a replay is judged by that queue's own past | Stricter on the whole. It newly allows a growth where the writer had got just as far, and had gone on. Growth beyond the old room is counted, and is an expected failure |
| `a_hold_that_outlasts_a_life` | A hang no longer counts, and has its own test | Stricter. The planted rule now has two faults, and nothing shows that the first alone gives wrong bytes |
| `world/storage.rs` and `mishaps.rs` | They follow the product's requests | As strict |
| `shard/tests/lives` | Only whole checkpoints are committed | Stricter |
| the holders' `sim/excuses.rs` and `job.rs` | A spare ends the excuse of a full disk. With small disks, a wait for a silent listener must end by itself | Stricter. That wait gets 300 s and one more try, where an operator ended it before |
| the holders' drills | More seeds, spares that really are small, and a form with no operator | Stricter. Seed 1 and the old cases stay |
| the assembler's `bursts.rs` | 3,000 seeds, where there were 600 | Stricter. Seed 1040 is new, and is left out of one test to be its own expected failure |
| its `late.rs`, and the lines that left `open.txt` | Expected failures must pass | Stricter |
| its `routes.rs` and `stalls.rs`, and the capture's test of stepped clocks | They take parameters | The old cases stay, beside new ones |
| `science/sky_that_changes_at_a_steady_power_is_flagged` | One source that fades must keep 90% of the weight. For two that change, that is an expected failure | The old one required a bad outcome. The 9% of error still holds for both, outside the expected failure. Its control is now the lone fade |
| the calibration's `nights.rs` | A swap in a fade must keep 85% of the weight, and 16 antennas join the seeded nights | Stricter |
| `test_real_array.py` | UVH5 spells `Süd` as `S\xfcd` | As exact. The old one was not wrong: [the name changed on purpose](../leads/names-differ-between-files.md) |
| `test_faithful.py` | A lost setting is an expected failure | The old one required a wrong answer. Its sound half stays |
| `test_sharing.py` | An indexed table must share its column | Stricter: the old one required a failure. A copied column and a row must still save |
| `test_a_dump_has_the_senders_samples_through_a_kill` | `dump` must name the killed worker, and call the samples gone only once that is back empty | Stricter. The old one required a false answer |
| `clients/command_charged_workers_memory` | Any other failure of its job fails it | Stricter |
| the tests in the store's `backups.rs` and `restores.rs` | Going back needs both signs, and a snapshot that gave up part of the copy is forked | Stricter |
| the sums in `wire.rs` | They changed, and the protocol rose from 11 to 12 | As that test asks |
| the NumPy model of calibration | 14% from 16 antennas on | It follows the rule, which is stricter. Smaller arrays keep their expected failure |
| `operator/snapshot_*` | Exactly one job must finish, and the file must be its own | The old one required the snapshot to write, which is an open bug. The other two judge the same |
| `live/restarts_in_a_row_put_off_freeing` | 8 kills, and not 12 | Stricter |
| `recovery/freeing_export_after_a_move_deletes_saved_output` | Its steps are in `_freeing.py` | The same steps, times and tries |
| `live/antenna_that_is_set_right_is_shut_out_for_good`, `clock-rule/sky_tells_a_step_from_a_delay` | Each has a new flag | The same without it. CI does not run `--paused` |
| `timed.txt` | It also gains five new scripts | Their sender must be under 25 ms late |
| `test_bugs.py`, `_own_kinds.py` | They build 36bdd967 too | As strict. Only a shallow clone excuses a script that needs it |
| the tests in `gaps.rs`, `machine.rs` and `sheets.rs`, and a comment in `frozen.rs` | They follow the code | As strict |
| the fault model, and the promises' first sentence | Late frames outlive their listeners, and a sudden change of the sky is no longer assumed away. A known issue is no exception, and the model's cases must look the same to any program | Stricter |

## New tests

None asserts nothing, and none requires an open bug. Of new scripts that pass, only the verdicts were read. These could mislead:

| test | flaw |
| --- | --- |
| `deadlocks/many_small_jobs_take_a_worker_past_its_memory` | No run of its control is recorded |
| `labels/unlisted_source_is_fitted_into_the_gains_of_a_few_antennas`, `labels/listed_source_that_has_faded_is_fitted_into_the_gains` | Their verdicts also pass if nothing has weight |
| `inputs/other_packages_setting_in_open_reaches_another_stage`, `inputs/edited_script_of_a_command_cannot_be_mended_in` | These expected failures are also met by a job that fails for another cause. CI runs no controls |
| `inputs/command_reads_an_edited_file_that_was_empty` | Any failure of the job passes |
| `upkeep/copy_adds_to_a_finished_file_whose_label_was_deleted`, `upkeep/backup_from_before_the_upgrade_on_a_new_disk_takes_the_originals_file` | They also pass if the copy's job is too slow to write, within 12 and 8 s |
| the assembler's `twins.rs` | The twins' samples are equal by construction. Its third twin lasts only as long as the lag |

One older test has a flaw too. `a_change_of_the_sky_that_lasts_five_minutes_is_taken_into_the_errors` requires the flags that a new expected failure calls a bug.

## Judged last, by another reviewer (a model)

| check | verdict |
| --- | --- |
| `inputs/_neighbours.py` calls a timeout wrong | Looser, since any hang would do. As the reviewer asked, it now takes only one that names the stage's failure |
| `a_swap_that_lasts_regains_no_weight` | Stricter with its earlier case. It has no floor on the weight that is kept, so flagging everything would pass. The 90% is an expected failure |
| six new lines of `costs.txt` | As strict. Two scripts reserve up to one more core |
| `test_run_shows_its_last_state_before_its_server_ends`, by a third reviewer | The old test raced with a documented refusal. The new one is stricter |
