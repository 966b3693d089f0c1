# Two commands wrote into one product

**Found by** an independent tester (a model).

**How it showed.** `filterbank` and `filterbank --stokes` at once left a mixture of both under a valid header.

**Cause.** Every writer used `NAME.partial`.

**Fix.** Each has a random temporary name.

**Test.** `test_two_writers_of_one_file_do_not_mix` in `python/tests/test_products.py`.

**Cost.** A command that is killed outright leaves a `.partial` file that the next one does not reuse.
