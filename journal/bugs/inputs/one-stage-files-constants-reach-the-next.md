# One stage file's constants reach the next

**Found by** a tester (a model).

**How it showed.** A network file had two Python stages in two files. The first chose astropy's constants `iau2012` at its top, and the second chose none.
The second saved the Sun's mass of 2012, which is 0.03% off what it gives by itself. Nothing warned.

**Promise.** A stage's output depends only on its parameters, its state and its input (`docs/promises.md`). A file's choice of constants travels with its stage (`docs/python-stages.md`).

**Cause.** One Python describes all of a network's files (`ask` in `crates/external/src/python/mod.rs`). Between them, `settings.reset` in `python/src/kahn/stages/settings.py` cannot undo the constants, so `variables` sends them with every later stage.

**Test.** `inputs/one_stage_files_constants_reach_the_next`.

Open.
