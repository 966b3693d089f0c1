# `dawn` keeps another job's dump as its own

- **Found by:** A tester (a model), by reading the code; then shown with a script.
- **How it showed:** `kahn-products dumps` had written one sub-array's pulse to `results/dumps`. `dawn` of the other into `results` exited 0, and printed that folder, which had only the first one's samples.
- **Promise:** A dump with other samples is refused, and `dawn` exits 0 only if all is written (docs/products.md).
- **Cause:** `write_all` (python/src/kahn/radio/dawn.py) passes `is_own=True`, so files that exist are not compared. But `_check_label` accepts any folder with no label and no `raw/manifest.bin`, and `dawn` then labels it itself.
- **Fix:** `dawn` compares every dump that exists, as `dumps` does, and every part before it deletes that. A label cannot tell, since `dawn` writes it before the dumps.
- **Cost:** A second `dawn` into one folder reads the dumps from the store again, and needs scratch room for one.
- **Test:** `tests/bugs/callers/dawn_keeps_another_jobs_dump_as_its_own.py`.
