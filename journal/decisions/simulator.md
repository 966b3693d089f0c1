# The simulator

## The problem

The deadlock and recovery promises fail in interleavings that real processes reach once in thousands of
runs, and cannot repeat. An outside test also cannot see whether a growth was needed: a false one leaves the
output right. So the state machines do no I/O, and a second driver runs them under a seed.
[crates/sim/README.md](../../crates/sim/README.md) says what it draws and checks.

## Choices

None of these had a rival built; they are reasons, not measurements.

- **Own event loop, not a simulated tokio.** The checker must read every shard at one instant, which is
  trivial when one thread owns them all. The price is that `crates/runtime` is not under test, and its
  calling order is copied by hand.
- **Firings cost virtual time through a wrapper around each kind.** A clock that charged by the call would
  make every burst look cheap for each firing, until bursts ran 4,096 firings and none went through
  `Turn::Fire`. A process that runs far past what the reference needed of it tires, up to 20 ms a firing, so
  that endless work costs few steps.
- **Faults are traps on occasions, not times.** A seed lasts a few virtual seconds, of which a growth or a
  restore takes milliseconds.
- **The checker finds deadlocks by itself after each step,** and each growth must use up one of them.
  Asking at the moment of the report would not do, as the growth has ended the deadlock by then.
- **Every committed checkpoint is checked for its tokens,** not only those that a crash happens to restore.

## Bugs found

A seed is tied to its commit, so each of these fails only on the parent of its fix.

| seed | what went wrong | fix |
| --- | --- | --- |
| 296, 3326 | A reader's end grew by the bytes that the writer was over its share, which may admit no whole token. With little memory the same deadlock was "broken" again and again, from 317,388 bytes to 317,388 | 3b579eb |
| 5563 | Credit for part of a token let a burst leave more in the writer's queue than was reserved for it | 6f6ac9c |
| 386 | Useless processes were looked for only after some process had ended, so a loop that fed no sink could hold up a real branch for ever | 71cadcf |
| 4668 | A sink that was ready to run, behind a firing that did not return, stalled with no event. Only a sink that waited for a token asked why | fe514ab |
| 78, 379, 16052 | A full queue that had been on a sink's chain earlier in the same wait kept it from counting as held, so a job that was out of memory ran on for ever | 79df707 |
| 14508, 17045 | A long firing kept every later run off its thread, with no event. This one was in the runtime, and showed when its calling order was imitated | 83a0b8e |
| 335 | The view for checkers counted the memory of a closed queue after it had gone back. The accounting itself was right | a481714 |

No seed has given wrong output, a false deadlock or a bad checkpoint on unaltered code.

One waste is known and left. When memory is short, two starved queues can take it back from each other and
grow again every 20 to 40 ms. The sink keeps moving, and each step is reported.

## Where the checker was wrong

| it demanded | why that was wrong | now |
| --- | --- | --- |
| the objects of every committed checkpoint | one can be committed after the last sink has ended and the objects are collected. Nothing restores from it | not checked once every sink has ended |
| a stall event 6 s after a chain's processes last read or wrote | the chain may have formed a moment ago, or have a token on its way | a change of wait, or a token sent, is movement |
| the same, while a process waited for its checkpoint | with a staging limit of 1 byte each token is a put of its own: slow, but moving | a piece going to the store is movement, for a process that waits on the store |
| the same, across a long firing | a quiet source's wait begins only when it gets the thread back | the time counts from the start of such a firing while it lasts, and then from its end |
| growth of any full queue whose writer was still | its reader may be draining initial tokens, or waiting for the store, and both are backpressure | the queue must be unread, and the chain not end at the store |
| growth as soon as one look found room | room comes and goes between a sink's inquiries | the room must have lasted 1.5 s |
| that a cycle be broken in 5 s, from any memory, once it was on a sink's chain | the sink was still getting tokens as the queues on its way grew | only while the sink gets nothing |
| a fifth of the memory for cycles that no sink waits on | 413a35d made that a tenth on small workers | a tenth |
| that growths use up deadlocks in order | they are reported out of order | each takes a deadlock in which its own channel was full, first one that it was seen to break |
| an event for any rise of a share | a share cut down for lack of memory comes back to its stated size | only above the stated capacity |
| no stop for lack of memory above a bound | the bound left out the sinks' queues to the store | 64 KiB more for each sink |
| that every sink was seen held while all workers were up | a worker whose processes no longer matter can die unnoticed just before the stop | also seen when one is gone |
| an end within 600 s | a source paced at 2 tokens a second fed a `zip` that takes 17 a firing | the time that pacing takes is added |
| two deadlocks seen before a predicted growth | one call broke five in a row, unseen (below) | three `deadlock` growths reported |

Two blind spots remain, as the checker looks between calls and not inside them. A shard can break a deadlock,
and then prove and break the next in the same call; that second growth is excused if its cycle lies within the
shard. And a queue that is closed in the call that grew it is judged by its stillness at the report.

## It can fail

Each rule was removed from a481714, alone, and seeds were run from 0 until one failed.

| rule removed | first failing seed | caught as |
| --- | --- | --- |
| the position check | 10 | a false deadlock |
| its half for read waits | 10 | a false deadlock |
| its half for write waits (tokens in flight) | 1,240 | a moving queue grew as starved |
| counting credit that is owed or in flight | 110 | growth with no deadlock |
| the second lap (one lap proves and decides) | 11,614 | growth with no deadlock |
| only the second lap's comparing of wait numbers | 38,983 | growth with no deadlock |
| a candidate's wait must still hold | 55 | a growth of 0 bytes |
| one decision for each set of waits | 93 | a sink waits in silence |
| room for a blocked reader's next token | 2 | growth with no deadlock |
| the writer saves what it has not sent | 1 | a checkpoint lacks tokens |
| a reader that closes spoils the checkpoint | 137 | a checkpoint lacks tokens |
| a reader waits until its input is saved | 126 | a replay differs from what is saved |
| endings are announced again on restore | 77 | a sink waits in silence |
| the leader ignores news from old runs | 40 | the job never stops |
| the log ignores changes from old runs | 61 | an old run changed its job |
| a deposed leader stops | 5 | it appended |
| a restored sink skips what is saved | 4 | a checkpoint is ahead of its sink |
| output is saved before its checkpoint | 6 | a checkpoint is ahead of its sink |
| collection spares the objects that are kept | 2 | a needed object is deleted |
| a deadlock is in the log before its members stop | 23,035 | it is never reported |
| roots scout again from time to time | 3,079 | a deadlock lasts 5 s |
| only a still queue is starved | 2 | a moving queue grew |
| starved queues grow | 55 | a sink is left to starve |
| stalls are reported | 2 | a sink waits in silence |
| a shrunk queue keeps the memory of its tokens | 33 | tokens outside the reserve |
| unclaimed growth is limited | 12,115 | out of memory without cause |

The first attempt missed three in 30,000 seeds. The log's fencing was never needed until a user could cancel
and resume a job, and the limit on unclaimed growth not until networks had a backlog that no sink needs; both
were added for that. Reporting before stopping just needs many seeds.

The second lap guards a narrow window: another growth must land on the cycle during one lap, and the waits
must form again. The quick batch of 2,000 seeds would miss its loss, and that of the other three rules above
2,000, so run a large batch after any change to the detector.

## Seeds run

Seeds 0 to 999,999 on 17fd985, with overflow checks on: **none failed**. They took 423 s on 12 threads of a
busy 32-core machine. The quick batch takes 8 s on two cores.

| reached | times |
| --- | --- |
| steps, and virtual seconds | 4.1 billion, 3.4 million |
| jobs finished, and deadlocked | 996,777 and 169,770 |
| faults | 910,312 |
| recoveries, and restores from a checkpoint | 332,334 and 209,772 |
| growths for deadlock, starvation, and by prediction | 4,377,059, 165,968 and 239,977 |
| checkpoints committed, and spoiled | 2,998,070 and 39,877 |
| stalls reported | 246,226 |
| out of memory while running, and at placement | 11,814 and 44,930 |
| log compactions | 436,270 |

The same million on 9b8118e failed twice, at seeds 873,877 and 921,386. Those are the last two of the
checker's mistakes above.

The check on out-of-memory stops is weaker than the promise. It shows that nothing could grow at the end, and
that twice all the tokens did not fit; it does not compute the least backlog that the job needs.

A second million, from seed 4,000,000 on 8dafb5f, found one more bug (seeds 4,214,611, 4,341,674 and 4,429,276). A job was
cancelled and resumed while its leader was cut off from the log. The log then ignored the old run's `deadlock` event, but the
leader remembered having reported it, and never did again. It now remembers a report only once that has counted.
That million then passed on c84f730.

Of 400,000 seeds from 84,000,000, two failed, and both were the checker's mistakes:

- 84,036,960 on d7a1fde: a queue had stood full for 3.3 s, and grew in the same call that closed it. The checker asked whether it
  was still only when the report came, by when its writer had written again. It now asks at the closing.
- 84,331,096: the store ignored a read of the journal, and the job rightly said so for 5 s. Then a true deadlock ended that source, and
  the read was withdrawn, but the checker still expected the job to be held. My first mend (d49240b) forgave any withdrawn request. A
  reviewer planted a bug that withdraws and repeats a read every 2 s, which the old check caught in 6 of 130,000 seeds and that one in none.
  Now only a source that is over is forgiven. Waits for the journal are reached by only about one seed in 20,000.

Each further million from 90,000,000 was run after the last one's failures were mended:

| seeds from | commit | failed | cause |
| --- | --- | --- | --- |
| 90,000,000 | 5e600a4 | 5 | [a reader that peeks](starvation.md#a-reader-that-peeks), and [a restore beside another job](memory.md#a-restore-beside-another-job). That million then passed |
| 92,000,000 | with those two fixes | 2 | below |
| 94,000,000 | 110e6cd | 0 | one seed, a job being stopped, took minutes of CPU in its leader's node and then passed. It was not identified |

- 92,397,527: a job reported a deadlock, was stopped, lost a worker, and replayed into another cycle with the same least process. The leader took it for the
  one that it had reported. It now compares whole cycles.
- 92,617,698 was the checker's mistake. A writer had credit, and its tokens waited 6 s for a checkpoint that made 130 puts a second. That is the store's
  backpressure, which the checker knew only in a process that itself waits for the store. A reviewer's three planted bugs fail the same seeds under both checks.
  The product doesn't name that wait either: an inquiry ends as "in flight", so there is no `stall` event, and a queue further back grew as starved. That is left.
  Ending the inquiry as "saving" should mend both.

## A million seeds

About 1,010,000 fresh seeds ran at 9067687, on 109 machines in three minutes. None saved a wrong byte, and 61 failed another check. Batches of 20,000 had passed.

| failures | cause | mended by |
| --- | --- | --- |
| 34 silent sinks | a ready process that got no turn was never reported; and the check lost a stall's first finding when its cause changed | ae25065, 26dd88e |
| 26 light checkpoints lost for nothing | a fetched part was charged like a copy, and thrown away by a nearly full worker | fb0ae30 |
| one silent store | a new leader reported an unanswered read only after 5 s | 3de5972 |

Seed 72006498 takes over ten minutes. While a stopping job replays, the leader surveys its shards back to back, so virtual time hardly moves. That is not mended.
