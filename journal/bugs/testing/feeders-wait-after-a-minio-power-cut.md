# Two feeders acknowledged nothing for 70 s after a MinIO server lost its power

- **Found by:** CI, in `test_promises_hold[four_minio_on_disks]` on 176dc8a3. It had passed on 73a3b75b. It was not run again, and the check is unchanged.
- **How it showed:** `acknowledged_input_stays` broke, since `feedback` had 1,341,701 bytes of 2,048,002 acknowledged in all, and `recorded` 1,358,395. A MinIO server lost its power at about 30 s, for 7 s, and `feedback`'s last acknowledgement came just before. Both jobs had finished by 46 s with all their input, and every saved byte was right.
  The feeders were still waiting when they were killed at 102 s. One had begun after the server was back, and said "nothing is acknowledged until the journal can be written: the store does not answer".
- **Cause:** Not traced. The input reached the jobs, so the wait lies in the confirmation that an acknowledgement needs. A guess is that the dead server left one of its keys locked, as it has [before](history-check-on-four-minios-traced.md). Commits 1798a3d3, 3f61e819 and e750dc1d had just changed the copies of the log, so it may be new.
- **Open:** No fix was tried, and it has no test that fails every time.
