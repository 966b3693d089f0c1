# A distant client could never append

Every append names its index, so a client must read the newest record and append before the leader does. A leader whose job saves
output appends about every 10 ms. Reading the two loops side by side suggested that a slower client would lose every time. No test
had one: the simulator's user and every client in the fault tests are as near to the log as the leader.

`kahn cancel` of a job with two paced sinks on two workers, with only the client's connection to etcd delayed. Single runs on a busy
machine:

| round trip | before | after |
| --- | --- | --- |
| 0 | 0.05 s | 0.2 s |
| 10 ms | 0.8 s | 0.2 s |
| 30 ms | not in 20 s | 0.4 s |
| 60 ms | not in 20 s | 0.8 s |
| 150 ms | not in 20 s | 1.7 s |
| 300 ms | not in 20 s | 4.0 s |

"Before" is a release build and "after" a development build.

| option | verdict |
| --- | --- |
| the leader leaves regular gaps | every job's output pays for a client that is seldom there |
| the client asks the leader for a gap | clients would have to reach the workers to change anything |
| append at the end, whatever is there | the change would no longer apply to the state that the client saw, and a retry could apply it twice |
| **a writer that loses three times in a row leaves a request** | the next append takes it, and its writer pauses for two of the loser's tries. In etcd both ride on the append's own transaction |

Only the last was built (`crates/store/src/log/turns.rs`). It also serves the journal's logs, and no record depends on it.

The pause was at most 0.8 s, since it was spent inside the leader's next append, and a leader whose append takes a second asks to be replaced. So a client over 400 ms from etcd
could lose for as long as the leader was busy (K47; `tests/bugs/known/distant_client_cannot_stop_or_cancel.py`, by an independent tester, a model). The leader now spends the pause idle, watching the log, and
ends it when the client has appended. A user's command may ask for 5 s, which is enough for a round trip of about 2 s. Nothing is saved meanwhile.

The first version (79d4284) left directories out, on the guess that writers which are equally near would take turns by chance. But
the leader knows of its own append first. With every `fsync` delayed, and eight sinks on four workers, four runs each of `cancel` took:

| `fsync` | without requests | with them |
| --- | --- | --- |
| 5 ms | 0.05 to 0.07 s | 0.06 s |
| 15 ms | 0.1 to 1.6 s | 0.2 s |
| 40 ms | 2.6 to 10 s | 0.5 s |

## A distant bucket

Before an append, a client that has been idle checks the store's marks, and waits 0.5 s for that. With a bucket 0.6 s away the check was dropped each time, so every
try began another and lost its race. A proxy's list of a mend's calls showed six tries for each of its three appends. The check now goes on while the client appends,
and later tries use its result. In single runs, the two mends of `tests/bugs/known/mend_hangs_on_a_checkpoint_that_is_collected.py` fell from 38.9 and 33.2 s
(a release build) to 34.5 and 28.3 s (a development build). Skipping the check after a failed one was not built: it also fails while etcd is being restored, which is when it is needed.
