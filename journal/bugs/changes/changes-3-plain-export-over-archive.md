# A plain export replaced the files of `export --free`

Found by an independent tester (a model).

**How it showed.** A plain export that was still running when the first `export --free` began renamed its shorter files over the only copy.

**Cause.** It looked for the label only at its start.

**Fix.** It takes the directory's lock, shared, and looks again before it renames. `reference` shares the code.

**Test.** `an_export_that_began_earlier_does_not_replace_an_archive`.

**Cost and limits.** Where a directory cannot be locked, only the second look guards the files.
