# Checks changed since 68b224c4

Judged at 91b3bd86 by a reviewer (a model) who wrote none of them, by reading. Nothing was run. The authors' reasons are in `changed-by-*.md`.

| check | verdict |
| --- | --- |
| `recovery/_freeing.py`, which two scripts use, and `spares/freeing_export_after_two_spares_take_over_deletes_saved_output` | **Looser, though unchanged.** They freeze the last seat, taking it for the gatherer. The leader now chooses that, so the held worker may have no output under way. By the first's own comment, the loss of saved output then shows in one try of ten |
| the other changes to scripts of a freeing export | As strict. Two ask who gathers. The one after a move keeps its 12 drains and 6 controls, on 7 workers and not 15. None is recorded as failing on its old fault since |
| the simulator's leaders | **Cover less.** They all act as with `KAHN_GUESTS`, and nearly all as with `KAHN_COPIES`. Workers have neither by default, so no seed runs the default rule for slow or silent workers |
| "the store holds the job up in silence" | **Looser.** A new life of any seat forgets the ignored request, so a silent hold-up can pass while seats move |
| `check/regrowth.rs` | **Looser,** within its stated rule. Any epoch of an earlier run now justifies a growth |
| `planted::output_from_a_replaced_life` | **Covers less.** Nothing shows any more that a replaced life's other news is ignored |
| two assertions of the leader's `run.rs` | **Gone:** that a life is ready before others hear of it, and that the log has the same workers as it starts. `seats.rs` only asserts that a planned life has a number and shards |
| glances, and `death_in_a_slow_change` | Stricter. Every lane wakes, the planted hold must still give wrong bytes, and the earlier drill stays. **But** `a_worker_that_reaches_no_other_costs_two_spares_at_most` runs seeds 0 to 11, and seed 12 was seen to fail. No fix is recorded, and it is no listed bug |
| `stages_come_and_go…`, and the unpaced drill of relief | Stricter in promises, with 64 and 72 more seeds. **Looser in reach:** each had failed to reach a case, and got more seeds. The 64 count towards all six cases, and the drawn jobs no longer move initial tokens |
| the rest of `crates/sim`, and the shards' `lives` | Stricter: longer cuts, no token beyond its writer, no halt for a replaced life, and one expected panic fewer |
| the holders' simulator | As strict. Each planted bug must still be caught, and its seed pass without it. The expected failure has another seed, and is listed as twice as frequent as before |
| the feeders' unit test | Stricter on the room that is left, for up to 100 feeders. A little looser the other way: only a lone feeder is shown not to be held too early |
| `outages::a_checkpoints_put_hangs` | As strict. The put is still named throughout and the bytes compared. Output must now go on, where the job had to pause |
| other values for one time, in `crates/spectra` | Stricter. The old case asked for the bug, and the new one compares every byte. Three different packets for one time are not tried: the third would be kept |
| other unit tests of plans, gatherers, turns, marks, keys, streams and solvers, and `limits.rs` | As strict or stricter |
| three scripts of relays, two Python tests, and the NumPy model | As strict. No assertion, limit or tolerance changed |
| `docs/promises.md`, `.ci/`, `open.txt`, `timed.txt` | One more promise, and the rest as before |

Since this review, the three scripts of freeing exports ask `kahn workers` which worker gathers, and seed 12 is a known issue. Nobody else has checked those edits.
