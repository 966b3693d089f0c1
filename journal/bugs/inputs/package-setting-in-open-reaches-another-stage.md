# A package's setting in `open` reaches another stage

**Found by** a tester (a model).

**How it showed.** Two Python stages each set astropy's default cosmology in `open`, to different ones. On two workers both were right.
One worker was killed, and both stages then ran on the other. From there on one sink had the other stage's distances, and the job finished with no warning.

**Promise.** Output is the same across crashes (`docs/promises.md`). "Set up packages in `open`" (`docs/python-stages.md`), which both stages did.

**Cause.** A job's stages on one thread share a Python (`Interpreter::of_this_scope`), so the last `open` wins.
`caller` in `python/src/kahn/stages/settings.py` keeps astropy's states apart only if the script had changed them. By reading, any package's global setting does the same, and a stage that sets none gets its neighbour's.

**Test.** `inputs/package_setting_in_open_reaches_another_stage`.

**Fix.** Every stage has astropy's cosmology and ephemeris to itself, whoever set them: they are swapped in for each call.

**Still open** for any other package: `inputs/other_packages_setting_in_open_reaches_another_stage`. There the check of first firings fails the sound job by name. In 7 of 30 runs the job then stood still for the script's 60 s, short of what the other stage had saved, with that failure as its cause. That is [traced and fixed](failure-that-the-replay-needs-holds-a-live-job-up.md). A Python for each stage that has an `open` would close it.
That was not built, since `memory` is reserved once for each thread, and a job of a hundred such stages that fits today would need a hundred times as much.
A Python takes 39 MiB, or 66 with `astropy.coordinates`. By reading, a fork saves nothing, since a worker adds up its children's resident pages.

**What failed.** Finding what `open` changes, in order to swap it for each call. A prototype compared the plain values in all modules, classes, objects and dicts to a depth of four, with astropy, SciPy, Numba and pandas loaded.

- It saw two of six settings: `calendar`'s and pandas'. It missed `iers.conf`, astropy's equivalencies, the locale and NumPy's seed.
- It took the marks that Numba's runtime has been set up, and astropy's loaded IERS tables, for settings. Swapping those would set them up again for each stage.
- Each look took a second and 59 MiB.

A Python for each different stage that has an `open`, by a variable in its program's `settings`, passed the script. But nothing reserves those: 24 small stages took 985 MiB on a worker of 512, where they take 41 today.

**Left to try.** A Python for each stage that has an `open` while its worker has room, and for new jobs a reservation to match. That needs a change to placement.

**Cost** (by reading, not timed). A few values are swapped at each call. A stage that relied on a neighbour's `open` for them must set them in its own.
