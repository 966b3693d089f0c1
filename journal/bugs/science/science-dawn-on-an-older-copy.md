# `dawn` on an older copy of a night replaced its products with shorter ones

- **Found by:** An independent tester (a model), by reading; then shown with a test.
- **How it showed:** Run on a backup, it wrote over the folder that the whole night had filled.
- **Cause:** The folder's label named only the job and its start, which a copy shares.
- **Fix:** It also has each sink's length, and whether the job had finished. A store with less is refused, as is one with more than a finished night had.
- **Test:** `test_an_older_copy_of_the_night_does_not_replace_its_products`.
- **Cost:** A restored night needs another folder until it has caught up.
- **What is left:** A label that 665b144 wrote has no lengths.
