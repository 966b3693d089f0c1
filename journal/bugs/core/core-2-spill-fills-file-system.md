# Workers that spilled to one file system filled it, and the job hung

**Found by:** an independent tester (a model).

**How it showed:** With the store on that file system, the log could not be written, so the job was never stopped and the files
never freed.

**Cause:** Each worker lent from all of the free space, and nothing looked again when a loan was used.

**Fix:** Each write looks at the file system before and after, and is refused if under 256 MiB would be left (`Space` in
`disk/src/scratch.rs`). The queue keeps those tokens, as after any refusal.

**Test:** `no_write_takes_what_is_left_to_others_whatever_is_allowed`, and
`tests/bugs/core/spilling_workers_fill_the_disk_and_hang.py`.

**Notes:** The offer leaves out the largest refused write, or a loan would be raised and refused for ever. Why the workers kept
their runs beyond 30 s was not looked into. Cost: two `fstatvfs` for each chunk.
