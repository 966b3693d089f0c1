# A refused submit is accepted when it is repeated

- **Found by:** A tester (a model), by reading "Have a held-up submit remove no job"; then shown with a script. No release had it.
- **How it showed:** A night whose start was gone was submitted while a worker was paused for a moment, and was refused. The same command then exited 0. Its job waited for good and kept the disks, so another night lost 39.5 of its 45 s.
- **Promise:** A job whose start is gone is refused (docs/promises.md).
- **Cause:** `Switches::bind` left the refused job cancelled, and looks at the start only of a job that is new.
- **Fix:** Remove the job, unless it has [used its start](../rounds/held-up-submit-removes-the-night.md).
- **Test:** `tests/bugs/seconds/refused_submit_is_accepted_when_repeated.py`.
