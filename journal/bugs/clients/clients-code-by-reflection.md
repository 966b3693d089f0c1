# Code that a stage found by reflection was not sent

- **Found by:** An independent tester (a model).
- **How it showed:** On a worker `Plugin.__subclasses__()` was empty, and `globals()` lacked the file's other functions, with no error.
- **Cause:** Only what a function names is pickled with it.
- **Fix:** A function that calls `globals` takes along what its texts name, and code whose name begins with one ([not more](../regression/regression-eval.md)). A stage
  that uses `__subclasses__` is refused if the list would differ.
- **Test:** `test_globals_that_are_looked_up_by_a_text_are_sent` and `test_subclasses_that_would_not_be_sent_are_refused` in `python/tests/test_states.py`.
- **What failed:** Sending all globals would put a script's clock times and open files into the job, which then could not resume. Sending subclasses with their base
  makes a class twice when the stage names the subclass first. Both were reasoned, and not run.

## A name that is computed

- **How it showed:** `globals().get(self.which, 1)` gave 1, with no error.
- **Fix:** Texts among the stage's attributes count too. Every other global is on the worker by name, as an object that fails the stage when it is used in any way.
- **Test:** `test_a_global_whose_name_is_computed_is_sent` and `test_a_global_that_was_not_sent_fails_by_name`, which both failed before.
- **Cost:** The names of a script's globals are part of a stage that calls `globals`. If they differ at another submission, that is another network.
- **`type(it)` and `is`:** They gave another answer than in the script. A file that only calls `type` now has one that knows a stand-in's class, and a global that is `None` is itself:
  `clients/type_of_an_unsent_global_differs`, and `test_a_global_that_was_not_sent_has_its_type`.
- **What is left:** Any other `is`, and `type` in a file that also uses it as a class or uses Numba (`test_a_global_that_was_not_sent_is_itself_or_fails_the_stage`, expected to fail).
  A class in `type`'s place was written and dropped: a search of the globals would find it, and `it.__class__ is type` would turn false.
- **What failed:** At first `isinstance` counted as a use, so a search of `globals()` for functions failed on any bystander, as a new tester (a model) showed. The stand-in now knows its class: `tests/bugs/clients/search_of_globals_fails_on_a_bystander.py`.
