# `init --new-key` from another address left every worker waiting

- **Found by:** An independent tester (a model).
- **How it showed:** Run through a tunnel, it made the workers' usual S3 address pass for a possible copy's.
- **Cause:** Every rewrite of the descriptor deleted all of the known addresses.
- **Fix:** Only `--moved` and `--restored` delete them, and only when run at an address that is not among them.
- **Test:** `tests/bugs/operator/new_key_makes_the_workers_address_a_copy.py`.
- **Cost:** None. Those two still cannot tell a new tunnel from a new server, so the manual says to run them at an address that the workers reach.
