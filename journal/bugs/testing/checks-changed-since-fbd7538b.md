# Checks changed since fbd7538b

Judged at db6bdf23 by a reviewer (a model) who wrote none of them, by reading. Nothing was run. The authors' reasons are in `changed-by-*.md`.

| check | verdict |
| --- | --- |
| `docs/promises.md`, `tests/bugs/timed.txt` | Unchanged |
| `tests/bugs/open.txt` | Stricter. Five scripts leave it, themselves unchanged, and none joins |
| the simulator's `drills/` and `check/` | Stricter. No existing drill's seed or limit changed. One expected panic is gone, though a shifted schedule could also explain that it passes |
| `world/wires.rs` | **Covers less.** Links break after 16 s, not 5, and dials after 60 s, not 3. Those are the workers' limits, but drawn cuts were not lengthened to reach them |
| glances in `world/lane.rs` and `world/worker.rs` | **Failures without a cause.** Lanes wake for glances only in the new drills. While all woke, `no_life_begins_from_a_former_keepers_copy` (seed 17) and `a_worker_that_reaches_no_other_costs_two_spares_at_most` (seed 8) failed. Neither was traced, and those schedules are no longer run |
| `world/mending.rs`, a sink's error in `world/lane.rs`, `kinds.rs` | As strict for earlier seeds, which have no outage. In the new drills the mend's excuse is wide: any failed call will do, even of an outage that is over |
| the rest of `world/`, and `lib.rs` | As strict. Only the new drills limit the store's cores or a link. Puts over 1 MiB are not joined, as in the runtime |
| `.ci/`, `test_bugs.py`, `_own_kinds.py`, `tests/install` | As strict, and `.ci/quick` is stricter. Less CPU for a script changes no limit |
| seven scripts and two Python tests of `set` | The two with spares are stricter. The rest keep their assertions, but now in lockstep. **Two cover less:** `set_misses_a_running_process_of_its_stage` and `set_is_refused_for_a_lane_that_has_read_everything` passed without lockstep too, and that form is no longer run |
| `test_real_array.py`, `test_gains.py`, `test_sinks.py`, `test_losses.py`, `retries.rs` | As strict or stricter. `test_gains.py` now asserts the feeds that it used to supply |
| the other changed files in crates' `tests/` folders | New fields and new tests. No assertion is lost |

Unit tests inside the product's source files were not read. `changed-by-store-storms.md` calls one of them a little weaker.

Since this review, the two scripts that had moved to lockstep needlessly have their old form.
