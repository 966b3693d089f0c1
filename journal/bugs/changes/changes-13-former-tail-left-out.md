# `export --free` left out a former tail

Found by an independent tester (a model).

**How it showed.** A tail that had been mended into a sink got no file, and nothing said so.

**Cause.** The test was whether the sink had ever been a tail.

**Fix.** It asks whether it is one now, and the command says that it leaves tails out.

**Test.** `tests/bugs/changes/freeing_export_skips_a_former_tail.py`.
