# `cat --follow` lost a tail's objects while it wrote its note

- **Found by:** An independent tester (a model), given [the readers' notes](../../decisions/store-identity.md) to break.
- **How it showed:** With puts of 2.5 s, a follower of a tail printed nothing more, even once the link had recovered.
- **Cause:** It waited for each note before it fetched, and a tail's objects last 2 s. It then doubted the bucket's "not found" for two minutes.
- **Fix:** A follower goes on reading the log and fetching while a note is written, and only shows the bytes after it. One note covers all that was read before it began. A plain `cat` fetches during its note too.
  Fetching first and noting afterwards, in one loop, was dropped: the next round would be as late.
- **Test:** `tests/bugs/operator/follower_of_a_tail_hangs_behind_its_note.py`.
- **Cost:** A follower holds up to 64 MiB more. Its output still lags by one or two notes.
- **Limit:** A follower whose own reads are too slow for the 2 s is still overtaken, and on a bucket says so only after those two minutes.
