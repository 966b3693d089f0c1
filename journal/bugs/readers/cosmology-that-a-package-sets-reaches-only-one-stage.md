# A cosmology that a package sets reaches only one stage

- **Found by:** A tester (a model), while reading how astropy's states are swapped.
- **How it showed:** Two processes of one stage imported, in `open`, a package that chooses WMAP5. On one worker they saved 6,681 and 6,791 Mpc for the same redshift, and the job finished. On two workers, or with 354aa458, both save 6,681.
- **Promise:** A sink's output does not depend on where its processes run, and the manual says to "set up packages in `open`" (docs/python-stages.md).
- **Cause:** `caller` (python/src/kahn/stages/settings.py) takes all that a call changes for that stage's own, and gives the others the defaults. Python imports a package once, so only the first stage to import it gets its choice.
- **Test:** `tests/bugs/readers/cosmology_that_a_package_sets_reaches_only_one_stage.py`.
- **Fix:** A stage has to itself only the states that its script sent or its own calls changed. A change in a call that also imported a package may be that package's, so it also stays for the stages that have no value of their own.
- **Cost** (by reading, not timed): Each call of a stage counts the imported modules, and looks through any new ones.
