# After a restore, `export --free` freed bytes that its directory lacked

**Found by** an independent tester (a model).

**How it showed.** An archive began at an offset, since damaged bytes were given up. A backup brought those bytes back. The next `export --free` into that archive freed them and wrote them nowhere, with exit 0.

**Cause.** `Archive::claim` checked only the later of two offsets against the file: where the store's output starts, and where the file was last synced. The second hid that the first lay before the file.

**Fix.** The store's output must not start before the file does. If it does, the export exits 2 and asks for another directory.

**Test.** `tests/bugs/operator/freeing_export_after_a_restore_frees_what_its_directory_lacks.py`.
