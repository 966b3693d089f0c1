# Checks that changed after 36bdd967

Each was read by a tester (a model) who had not changed it, unless the row says otherwise. The verdicts are theirs, and come from reading.

## Looser, and still to be made strict

| check | change | verdict |
| --- | --- | --- |
| `a_restarted_capture_still_doubts_a_stepped_clock_unless_it_is_remeasured` | its two clocks step by different amounts | The old one was not wrong. Two antennas that step alike now vouch for each other, and nothing tests that |
| `known/sky_clears_*` | three scripts that send noise run under a sky too. Their noise forms stay as expected failures | The test of twins compares arrivals and timestamps, and not samples. None has the starved sender's swinging lag |
| `frozen.rs` and `frozen.txt` | one sum changed. Versions must rise only for kinds that would replay an earlier network differently | The sum is justified. The solver broke even the new rule, and has since got a key in the network. The RFI filter still does, for a bright wide pulse |
| `timed.txt` | gains three `sky_clears_*`, `clock-rule/sky_tells_a_step_from_a_delay` and `antennas/full_index_never_frees_the_open_segment` | All were new, so no check became looser. The first four need a sender that keeps time. The last two lose or mistime frames on starved cores, which is a bug that running apart hides. The known issues list both |
| `docs/promises.md` | its exceptions now include every known issue | No row promises less, but for a dead antenna's 6 s and a replay's room, which were agreed. That sentence does: listing a bug now excuses it. So does dropping that the fault model's cases look the same "to any program" |

## Made strict again

The model that judged [the older changes](weakened-checks.md) did these. Nobody else has checked them.

| check | what was loose | now |
| --- | --- | --- |
| the simulator's check of a growth for a replay | any queue of the chain could be the one that had been larger, and this run's growths counted | `check/regrowth.rs` demands that this queue's writer had got further, and that the source has given all that it had. [A size beyond the old room](../changes/changes-replay-grows-needlessly.md) is an expected failure |
| `a_hold_that_outlasts_a_life` | a hang passed for wrong bytes | The planted rule also skips the wait for the replay, and must give wrong bytes. The hang has a test of its own |
| `shard/tests/lives/world.rs` | its leader committed abandoned checkpoints | It commits one only when every life has done its part |
| `core/mend_is_refused_behind_an_ended_branch` | it required the refusal, which is an open bug | It demands the same tokens on both branches, whether or not the mend is refused |
| `deadlocks/many_small_jobs_take_a_worker_past_its_memory` | it was removed, for lack of a certain trigger | It is back, and pauses the bucket's server |

## As strict, or stricter

| check | change | verdict |
| --- | --- | --- |
| `a_second_worker_dies_during_the_replay` | its count of overlapping lives is asked of 200 seeds, and not 24 | The old one was not wrong, and that count is easier. The 24 still run, and 176 more face every check |
| three `spares/set_*` scripts | `set` may exit 2 because its process has ended | They still demand the reference's bytes. If every try is refused, no `set` lands during a recovery |
| `clients/mend_to_another_hash_splits_totals` | demands a refusal, and then the same totals with `--keep-state` | The old one required the bug |
| `test_a_whole_number_that_json_would_round_is_refused` | replaced: a first value travels exactly, and `set` refuses one | As strict |
| the client's tests of mends and of freeing | they trust the built-in kinds, and save under `output/` | The fixtures were wrong. Freeing now really deletes in them |
| `operator/backup_with_the_originals_etcd_url_writes_its_file`, and the trial of backups | taking the original's etcd needs `--take-over` | The old ones required a step that shuts a live original out |
| `operator/deletions_outrun_the_logs_copy` | `feed` must not exit 0 while the log cannot be copied | The old one required acknowledging input that could be lost |
| `a_damaged_copy_of_the_logs_costs_only_what_follows_it` | replaced by one that demands a refusal | The old one required the bug |
| `leads/restore_passes_over_a_missing_piece_of_the_logs_copy` | one print is gone, which crashed after a refusal that it allows | Harmless |
| four tests of the assembler that required a lost or mistimed frame | each keeps its right half, and the rest are expected failures | Sound. One had become looser, and has the assertion that the tester asked for |
| two drills of killed listeners | their address always refuses | Fair: the silent case has its own drill |
| `a_table_means_the_same_however_it_was_saved` | a short line moved to the refused tables | Deliberate, and in the changelog |
| the NumPy models of the search and the RFI filter | they have the new rules | No tolerance changed |
| three expected failures of the simulators | they pass, and are ordinary tests | Stricter |
| the 171 scripts of 36bdd967's testers | copied, formatted and linted | Their syntax trees differ in nothing that they judge |
| `leads/first_worker_before_the_mount_makes_another_cluster` | shares its set-up with a new expected failure | The same steps, control and limit |
| `test_bugs.py` | it sets `D23B0EF` and `PYTHONPATH`, and knows one more script that needs the history | As strict. Only a shallow clone excuses such a script |

## The holders' checks, made strict again

These were changed by the developer (a model) who read them, and have not been checked by another.

| check | now |
| --- | --- |
| a job catches up in 15 s | A full disk adds its 300 s only while no spare with room could take that holder's place |
| the excuse for a destroyed, silent listener | It holds only with disks that cannot fill. With small ones the wait must end by itself |
| `a_listener_that_dies_behind_a_cut_is_waited_for_until_it_is_given_up` | It also runs with no operator, and must then end by itself and lose no later frame. The script of the dead antenna demands that already |
| the planted bug `CutOff` | The search of seeds catches it again. A search of some twenty minutes of CPU had found none, so a fifth of the seeds now end with the loss of the only listener that hears |
| the drill of disks that are too small | It runs four seeds for each set of sizes, or `KAHN_SEEDS`. Eight gave 176 whole seconds or more, where over 60 are asked |
| the drills of full disks | Their spares' disks had no limit, since only three machines were restarted with their sizes. So the stand-in that frees nothing never filled, and was never replaced. Now it must be |
| `has_old_plan` in `sim/job.rs` | It exempts no machine from any check. It is that drill's fault: the loop that it is in hands plans out, and this machine gets none. Without it the stand-in would free its disk, and the drill would show nothing |

## New tests with margins

The assembler's random nights with a sky excuse right frames of a stepped antenna near its step, and never wrong ones. Both margins were written after such losses were seen.
A new drill's bound on the cost of a killed listener failed at 6 s, and was raised to 7 s. That is sound: the promise adds 6 s to the usual 0.7 s, and the old bound had left those out.

## Read later

Another reviewer (a model), who had changed none of these, read their changes from 36bdd967 to 447ebca1. It ran nothing.

| check | verdict |
| --- | --- |
| the simulator's `check/durable.rs` | Stricter: no save may name an object that a client might have deleted. It now shares the product's decoder of manifests |
| its `drills/own_sinks.rs` | Stricter: one more drill, and the others are unchanged |
| `tests/bugs/README.md` | As strict: it only says how to run a script |
