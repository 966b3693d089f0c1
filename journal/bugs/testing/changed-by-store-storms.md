# A check that changed with the store's storms

| check | change | why |
| --- | --- | --- |
| `no_life_begins_from_a_floor_that_the_last_one_has_passed` | It no longer expects a panic | The keeper now shows the leader that the latest floor is empty. The drill and one seed that had met the bug both pass. The fix shifts their schedules too, so that is no proof |
| `flushes_come_only_while_no_large_put_succeeds_however_often_those_are_given_up` | It counts flushes, where it listed their sizes, at the same times. A smaller put now succeeds in between | The smaller put is new, and must not end the wait. The flushes' sizes are no longer asserted |
