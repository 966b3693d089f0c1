# A check that changed with the store's storms

| check | change | why |
| --- | --- | --- |
| `no_life_begins_from_a_floor_that_the_last_one_has_passed` | It no longer expects a panic | The keeper now shows the leader that the latest floor is empty. The drill and one seed that had met the bug both pass. The fix shifts their schedules too, so that is no proof |
| `flushes_come_only_while_no_large_put_succeeds_however_often_those_are_given_up` | It counts flushes, where it listed their sizes, at the same times. A smaller put now succeeds in between | The smaller put is new, and must not end the wait. The flushes' sizes are no longer asserted |

A tester (a model) who did not write them judged both. The first is stricter. The second is stricter about times, and a little weaker: nothing now asserts that the first flush is
the smaller. The new test of turns had its bound raised to 16 puts at once, which is one doubling over its aim.

That tester ran four sinks of 4 MB/s on MinIO and etcd, once. The job's last worker was paused, cut off from the bucket, and killed during a `set` and during a `stop`, and the bucket was frozen
for 6 s. All bytes were right. A worker whose firewall dropped only its large packets to the bucket was not replaced within 100 s, in two runs here and two of fbd7538b. Flushes were not tried.
