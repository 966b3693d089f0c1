# On a bucket, `kahn run` allowed programs unasked

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** Another member's mend ran a shell as the first user.
- **Cause:** The flag was added whatever the store.
- **Fix:** On a bucket, a job that needs programs is refused before it is submitted, unless `--allow-programs` is given. Python no
  longer gets the store's credentials. The page refuses to start without a token where the kernel cannot tell who asks (K35; that
  branch has no test, since it needs such a kernel). Control characters in what commands print are escaped.
- **Test:** `tests/bugs/guards/run_on_a_bucket_allows_programs.py`; `python/tests/test_stages.py` for the credentials and the
  escapes.
