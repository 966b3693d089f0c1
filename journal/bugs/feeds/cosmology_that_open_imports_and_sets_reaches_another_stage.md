# A cosmology that `open` imports and sets reaches another stage

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** One Python stage imported astropy in `open` and set WMAP5. Another on its thread, which set nothing, computed with WMAP5 too. On a worker of its own it had Planck18, so its output depends on placement.
- **Promise:** "Each stage has those to itself" (docs/python-stages.md). Output is the same on any workers (docs/promises.md).
- **Cause:** `caller` (python/src/kahn/stages/settings.py) leaves a changed state to all stages if the call has imported any module outside `ASTROPYS_OWN`. Astropy itself imports `packaging`, `_cyutility`, `_cython_3_*` and `_sysconfigdata_*`, and an `open` may import any other package beside setting its cosmology. This came with b2a78291.
- **Suggested fix:** Tell who has set the state, and not what was imported meanwhile: a package has if the value changes while one of its modules is being executed. Give that value only to stages that import the package.
- **Test:** `tests/bugs/feeds/cosmology_that_open_imports_and_sets_reaches_another_stage.py`.
- **Fix:** A value is everybody's only if it was set while a module was being imported, which a hook on Python's imports sees. The list of astropy's own packages, and the guessed first values, are gone.
- **Cost:** The hook is a private function of `importlib`, and was tried only on Python 3.11. A package's choice still reaches stages that don't import it, as [any package's setting does](../inputs/package-setting-in-open-reaches-another-stage.md).
