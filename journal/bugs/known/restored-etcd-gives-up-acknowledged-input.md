# A restored etcd gave up input that was acknowledged long ago

- **Found by:** It was a known issue. A tester (a model) showed it, and another the same for `kahn map`.
- **How it showed:** 800,000 acknowledged bytes were gone after etcd alone was lost, and the job finished empty. A stated route's delay was undone unnoticed.
- **Cause:** The log was copied to the store only before a deletion, and with no job running nothing is deleted. `map` did not even wait for a mark.
- **Fix:** Every acknowledgement now follows a copy: those of `feed --acks`, the exit of `feed` and `capture`, and every command that changes a log. A copy every few seconds would have left those seconds open.
- **Test:** `what_was_acknowledged_outlasts_etcd_though_nothing_is_deleted`; `known/restored_etcd_gives_up_input_that_was_acknowledged_long_ago`; `leads/restore_undoes_kahn_map_unnoticed`.
- **Cost:** With etcd, a command that changes anything reads all the logs once, and puts them. Each acknowledgement of `feed --acks` takes one more read of etcd and one small put, and every 65th a whole copy.
- **What is left:** A second tester (a model) showed that `set` prints a position that only the leader has logged, and that a `stop` which finds its request in the log makes no copy. By reading, nor does such a mend.
  [Those are fixed](../tools/restore-moves-the-position-that-set-has-printed.md).
