# `write_file` cut another's file, and finished over wrong contents

- **Found by:** An independent tester (a model), at df82f81.
- **How it showed:** A swapped file was cut to 80 bytes; two jobs mixed one file; an emptied file was padded with zeros.
- **Cause:** It checked only lengths, and only at the start.
- **Fix:** Each token is compared with what the file holds at that moment. The state has a checksum of the last bytes, checked at
  each restore and sync. The label names one job.
- **Test:** `tests/bugs/clients/write_file_damages_other_file.py`; `crates/external/tests/kinds.rs` for states of the first
  format.
- **What failed, and what is left:** Checking the length before each write was not enough: the script once still got zeros, probably by emptying the file
  between that check and the write. So each write is followed by a look at an earlier byte.
  An inode in the state would refuse a file that was rightly copied back. A change in the
  middle of the file, behind the job, is not noticed.
