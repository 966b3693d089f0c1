# Checks that changed since a85d1060

**Judged by** a reviewer (a model) who had written none of them. It read every check that lost or changed a line, and every new script, up to bb63ceee.
It ran the new scripts and those of `known/_lags.py`, also with all their processes paused for 50 ms every 1 to 3 s. It ran no Rust test.
Nothing changed in `.ci`, the history check, `costs.txt` or `docs/promises.md`, and no script or test was deleted.

None is left looser without cause.

## Repaired on review

Each then passed ten runs of ten. No second reviewer has judged these.

| check | flaw | now |
| --- | --- | --- |
| `operator/second_backup_catches_up_to_an_abandoned_history` | It passed `--go-back` at once, so it no longer tried the command that had shown its bug | A plain restore comes first, and the flag only if that asks for it |
| `upgrades/upgrade_skips_seconds_of_a_damaged_recording`, which is new | A job that hung passed | The job must end within 120 s |
| `ends/stop_never_returns_with_a_slow_etcd_and_no_worker`, which is new | Any exit code passed. It took 39 to 44 s of its 70 | It must exit 0, within 120 s. The bug never returns |
| `callers/state_with_a_scipy_rotation_hangs_its_job`, `ends/waiting_token_keeps_all_of_another_stream` and `copies/upgraded_cluster_waits_for_a_minio_that_has_ended`, which are new | A slow machine could miss their 30 s | They allow 120, 90 and 90 s. Their bugs last for ever, or for 150 s |
| `tests/requirements.txt` | A new script imports scikit-image, which came only as a dependency of `your` | It is listed, at the version that was run |

## Looser, with cause

| check | change | cause | what it could hide |
| --- | --- | --- | --- |
| `known/_lags.py` | A sender that is 25 ms late no longer ends a night with a flaw. Its lateness is only printed | [That failed a night whose verdict was right](sender-is-late-for-its-first-frame.md). No verdict or limit changed | A late sender that blurs the planned lag, so that the case is not tried. With the pauses, all eleven scripts kept their verdicts in three runs each |
| the simulator's `check/input.rs`, and its call in `check/durable.rs` | A stopped job with several live sources, outside lockstep, may keep input that it has used | It required the freeing that [lost the longer of two streams](../records/stop-drops-the-rest-of-the-longer-of-two-live-streams.md) | Wasted space, and no loss. The excuse is wider than the rule, since it covers streams that no join pairs. Only one drill holds those, and no seed checks that unpaired input is kept |
| `tools/slow_deletes_keep_a_restore_from_going_back` | Its control may ask for `--go-back` too | [A restore never goes back unasked](../../decisions/a-restore-in-doubt-asks.md) | Nothing. The refusal must change no byte, and the flag must work |
| `operator/second_backup_catches_up_to_an_abandoned_history` | It follows a refusal that names `--go-back` | The same | A restore that asks needlessly. The job's output is still compared |
| `later_work_is_given_up_only_on_the_users_word` in `log/backups.rs` | It no longer requires going back unasked, and now forbids that. It also covers forked histories | The same. Its "proof" could come of failed deletes | A script that follows 36bdd967's manual now stops at a refusal, until the flag is added. The changelog says so |
| `timed.txt` | `seconds/observation_whose_start_is_gone_is_kept_for_its_manifest`, which is new, runs apart | It must pause a command within about half a second | Faults that need crowded cores |

## As strict, or stricter

| check | change | verdict |
| --- | --- | --- |
| `a_job_catches_up_in_time_though_holders_keep_filling` in the holders' `sim/mod.rs` | This expected failure has seed 714,553 for 711,378 | As strict. The limit is the same, and the bug is still listed. New notes on the disks are said to have shifted the old seed's schedule. `Stuck` names no cause, so only its author's word shows that this is the same bug |
| `operator/backup_copied_back_does_not_undo_rm` | It adds `--go-back` if that is asked for | Stricter. A refusal passed, and now the output must be back |
| `restores/objects_put_back_after_a_first_restore_cannot_go_back` | Only its quotation of the manual | The same |
| `antennas/new_disks_first_frames_of_a_stepped_clock_are_saved` | CI now runs it. Its sender must be under 0.15 s late only if a frame is wrong | Stricter. No wrong frame can pass. Its bug showed in only half of the runs, so a unit test holds the fix |
| `feeds/recorded_stop_never_finishes_within_a_token` | It must pass. A `stop` that does not promise the end must name the source and both flags, and one of those must finish the job | Stricter, since any other answer passed. But see the next section |
| `chores/going_back_makes_gaps_of_samples_that_other_listeners_hold` | Every frame must be read | Stricter. A refusal, a wait or a `lost` event passed |
| `files/gains_are_taken_after_a_delay_has_changed` | Its steps moved to `_delays.py` | The same |
| `open.txt` | Twelve lines left it. Every line that came names a new script | Stricter |
| `test_faithful.py`, `test_sharing.py` | Two expected failures must pass. The rest is new | Stricter. Five new cases are expected failures, and one test requires the documented refusal of a `TimeSeries` beside its column |
| `test_outside.py`, `test_settings.py`, `tests/docs/test_reference.py`, `drills/stops.rs`, the holders' `sim/drills.rs`, `holder/vote.rs`, `mending/tests.rs` and `tests/recordings/dada.rs` | They only gain tests | Stricter |

## Right only by a message or a refusal

| script | what still happens |
| --- | --- |
| `feeds/recorded_stop_never_finishes_within_a_token` | `stop` exits 0, and the job waits until it is fed or stopped with a flag. The manual now says so |
| `ends/recorded_stop_of_a_silent_night_never_finishes` | A recorded `--fill-gaps` is not carried out. The script passes on any exit 0 that does not promise the end, and tries no remedy |
| `upgrades/backup_on_an_empty_etcd_calls_lost_samples_a_gap` | The samples are gone. A job that is refused, waits or has a `lost` event passes |

## Likely to fail now and then

| test | why |
| --- | --- |
| `callers/capture_that_waits_for_a_dead_peer_drops_what_it_hears` | It first passed by about 0.15 s, and 5% more memory made it fail, since the wait ignores what a frame costs beyond its samples. Captures now leave half a second more, and it has passed every run, also with that memory. A store that stalls for longer still fails it |
| `callers/capture_that_waits_for_a_silent_peer_drops_what_it_hears` | Unlikely. This expected failure lost 89 to 97 frames in every run. But its wait comes in steps of a second, so a slightly shorter one would make it pass |
| `seconds/observation_whose_start_is_gone_is_kept_for_its_manifest` | It passes if its pause comes 0.5 s late, and fails at 0.9 s. It now runs apart |
| `votes/going_back_saves_frames_that_were_outvoted` | This expected failure needs a new disk to believe a clock before it is outvoted. That lasted over a second in the runs that were read, and it failed in 14 of 14 |
| `a_job_catches_up_in_time_though_holders_keep_filling` | It does not vary, but any change to the holders' schedule can make it pass, or stick at another block |
