# Excuses of the history check that let a broken promise pass

Found by a model that read the check. Each now has a bad record in `tests/history/test_judge.py`.

| excuse | now |
| --- | --- |
| Any exit by signal 9 | The recorder notes whom it kills. A worker may end only in a fault that kills its host, or after the run; so may it exit 0 |
| A true deadlock's report had no deadline under faults | The sink behind it stands still until it is shown as `stuck`, so it has the 5 and 15 s of `pauses_end` |
| Only `out` was timed, and a fed job was never untouched | Every sink is timed. `feed` writes to the store itself, so no other worker concerns it |
| A job that was still from one fault was not judged for the next | It has its 6 or 10 s and what is left of the last 15, unless the store has just been down |
| The 5 s of a growth were kahn's own figure | `growth_is_prompt` also counts them from the last save, event or repair |
| One cause explained a whole gap, and none was needed for 12 s | `causes_come_in_time` allows 12 s between causes, and 9 s under a healthy leader and store. It found [a bug](../leads/leads-new-leader-hides-an-outage.md) |
| A cause could be false | Where workers have only been killed, a recovery may blame no other |

What is left, and why:

- In a partition either side may be called lost, and a cause's words are not read.
- The 12 s between causes begin again with each fault that may hit the leader, since only a leader gives one. A gap of over 12 s still needs some cause.
- While links flap, a replay can crawl with no sink waiting 5 s on anything, so there the cause of its failure stands.

Seven records of 40 s, six with the flags of `test_history.py` and one of partitions, held all of it on a machine with two or three runnable threads to a core.
The longest time with no cause was 9.8 s, after all workers were killed.
