# A small change to a large input file was spliced in

- **Found by:** The project's own notes (K22).
- **How it showed:** A file of 16 MiB was corrected in two places while its job was cancelled. The job saved one correction, with exit 0.
- **Cause:** A file was known by 4 MiB of it, and a recording by five places.
- **Fix:** `submit` sums all of each file (`FileSum`), and notes its inode and times. A process checks after each read, before it uses the
  bytes. If the stamp has moved it sums the file again, and keeps a sum for each MiB, so that a log which keeps growing costs one piece a read.
- **Test:** `tests/bugs/clients/small_change_to_a_large_input_is_spliced.py`, for records and for a recording; `crates/process/src/file_sum.rs`.
- **Cost:** Submitting reads every input once. So does a worker at each start, if its file has been touched or has grown, or is a copy.
- **What failed, and what is left:** Trusting only the same inode would have made every recovery on copies read terabytes, so at first a copy with the same length and
  modification time was trusted; see `journal/bugs/clients/clients-copy-with-its-old-time.md`. Jobs of earlier builds have no sum, and keep the sample.
