# Half written objects and empty folders were never collected

Found by an independent tester (a model).

**How it showed.** Each kill during a put left a staging file, and a tail left an empty folder for each checkpoint.

**Cause.** Staging files were swept only after an hour, but a dead run's folders are listed once, within seconds.

**Fix.** A listing names an object that is half written, and deleting the object deletes that too. A folder goes with its last object.

**Test.** `listing_clears_abandoned_staging_files_and_names_the_others`.

**Cost and limits.** A put that arrives after the sweep still stays until `rm`.
