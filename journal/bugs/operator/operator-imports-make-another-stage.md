# What a script had imported made its stage another

- **Found by:** An independent tester (a model).
- **How it showed:** A stage that called `np.fft` was "a different network" after a `Trial`. So was a job of df82f81 whose stage named `np.random`.
- **Cause:** cloudpickle lists with each function the submodules that it names, if they are imported just then. The two releases import different ones, so no one packing matches both.
- **Fix:** When a job exists and a process's parameters differ, its kind may say that they are alike. Python compares the two pickles' structure without those lists, and runs neither. The job keeps its own code and default `state_bytes`.
- **Test:** In `tests/bugs/operator`: `stage_is_another_once_its_script_has_used_fft` and `stage_that_draws_random_numbers_does_not_resume_after_an_upgrade`; and `python/tests/test_likeness.py`.
- **The same mistake elsewhere:** Until `numpy.rec` was imported, `np.recarray` was packed as a class of the user's, and indexing one failed. `test_a_record_array_is_numpys_own` shows it.
- **What is left:** A mend still counts such a stage as changed.
