# An export after `kahn free` replaced the only copy

- **Found by:** A tester (a model).
- **How it showed:** The same `export` as before cut `out.bin` from 102,400 bytes to 800.
- **Cause:** An export renamed over any file, unless the directory had the label of `--free`.
- **Fix:** Once a sink has freed bytes, its file is replaced only by one that begins with all of it. Tails are meant to be replaced, and still are.
- **Test:** `an_export_replaces_no_file_that_may_have_freed_bytes`; `guards/export_after_a_free_replaces_the_only_copy`.
- **Cost:** Such an export reads the earlier file once, and is refused only after it has fetched the output.
