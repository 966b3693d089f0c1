# A snapshot of etcd named a deleted object

Found by an independent tester (a model).

**How it showed.** After etcd alone was restored, no job could be read, and `init --restored` failed once it had replaced the key.

**Cause.** Entries over 256 KiB were objects, which the next compaction deleted.

**Fix.** They are kept in etcd, in pieces, and are trimmed in the transaction that replaces them. Entries that earlier versions wrote are still read, and are no longer deleted. `--restored` reads the log before it changes anything. Taking a newer snapshot from the store was the other choice, but there is none once the state has shrunk.

**Test.** `a_backup_of_etcd_is_a_whole_log_whatever_has_been_trimmed_since`; `damaged_or_missing_large_entries_are_errors` reads the old form.

**Cost and limits.** etcd takes each large snapshot, so its history grows faster where kahn may not compact it. A backup from an earlier version whose object is already gone stays unreadable.
