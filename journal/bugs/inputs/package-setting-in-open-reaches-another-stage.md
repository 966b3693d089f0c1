# A package's setting in `open` reaches another stage

**Found by** a tester (a model).

**How it showed.** Two Python stages each set astropy's default cosmology in `open`, to different ones. On two workers both were right.
One worker was killed, and both stages then ran on the other. From there on one sink had the other stage's distances, and the job finished with no warning.

**Promise.** Output is the same across crashes (`docs/promises.md`). "Set up packages in `open`" (`docs/python-stages.md`), which both stages did.

**Cause.** A job's stages on one thread share a Python (`Interpreter::of_this_scope`), so the last `open` wins.
`caller` in `python/src/kahn/stages/settings.py` keeps astropy's states apart only if the script had changed them. By reading, any package's global setting does the same, and a stage that sets none gets its neighbour's.

**Test.** `inputs/package_setting_in_open_reaches_another_stage`.

**Fix.** Every stage has astropy's cosmology and ephemeris to itself, whoever set them: they are swapped in for each call.

**Still open** for any other package: `inputs/other_packages_setting_in_open_reaches_another_stage`. There the check of first firings fails the sound job by name. A Python for each stage that has an `open` would close it.
That was not built, since `memory` is reserved once for each thread, and a job of a hundred such stages that fits today would need a hundred times as much.
