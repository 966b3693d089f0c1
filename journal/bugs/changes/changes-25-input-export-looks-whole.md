# An interrupted `export --input` looked whole

Found by an independent tester (a model).

**How it showed.** Ctrl-C left a short file under its final name, and the next try was refused.

**Cause.** It wrote in place.

**Fix.** It writes in a partial folder, as other exports do, and moves the files out once all are synced. It still replaces none.

**Test.** `tests/bugs/changes/interrupted_input_export_looks_whole.py`.
