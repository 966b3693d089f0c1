# Why the long night fell behind

**The questions.** [One full-size night](beside-the-release.md#the-long-night-on-zen-3) made half of real time. Is this version worse than d23b0ef on 400 workers, and why?
66 workers did not show it. That night's samples show MinIO at 20 cores from the submission on, before any output, with one server whose host withheld 2.4 of its four cores.
So: which calls were those, does d23b0ef make them too, and does one slow server bring the failure back?

Every figure is of one run.

## Both builds on the same 400 machines

These are nights of 50 s with 1,200 antennas, in this order, on Zen 5 with 16 MinIO servers whose calls were traced. The hosts withheld 80 to 97 of the workers' 840 cores.

| build | store | lag: median, slowest 1% | workers' cores | moves | `status` took |
| --- | --- | --- | --- | --- | --- |
| c41b78b0 | as it came | 11.1, 14.5 s | 90 | 8 lives | 4 to 5 s |
| d23b0ef | as it came | 5.8, 16.2 s | 87 | 1 restart, in the last second | 4 to 7 s |
| c41b78b0 | one server keeps a quarter of its cores | no beam saved for 40 s; 51 s behind, until the server was well | 86 | | 7 to 34 s |
| d23b0ef | likewise | no beam saved after the first 8 s of sky | 90 | | over 40 s, twice in three |

**One slow store server stops both builds.** The long night had such a server, and the same silent `status`, but no trace. I took that for its whole cause, which was [wrong](#after-the-change).

### What one slow server did

1. A put [counts only once the newest mark has shown](../decisions/put-then-mark-then-object.md). So all 400 workers ask for one key, which changes every few seconds. One mark in four lies on the slow server.
2. Such a mark's own put was late, and a spare key overtook it. The plain key then gave "not found" 1,002 times in 22 s.
3. Each worker went on to list the marks. Every server works for a listing, the slow one too: 12,000 took 4 s in the median. The next mark needs a listing as well, and came after 21 s.
4. A worker that waits for the store puts a try every second: up to 480 attempts a second in all. None could pass, since a try waits for the mark too.
5. Every command lists the marks as it opens the store. One `status` spent 26 of its 34 s on its first calls to MinIO.

### The change

| option | verdict |
| --- | --- |
| name the key that won in etcd | not built. It ends the listings, but a key on the slow server can still win, and then holds every put up. d23b0ef's 19,000 reads of marks took 1.1 s in the median |
| ask for the mark less often | not built. The rule needs a look after each put |
| **put each mark at up to four keys, and ask for the next when one is late** | chosen: `store/src/objects/spread.rs`. There is one key for every four addresses of the store, so a store behind one address gains nothing |
| **delete a try with no listing, and no copy of the log** | [chosen too](../bugs/known/known-tries-copied-the-log.md) |

That needed 16 servers and 400 workers, but no antennas. So the workers shared 16 machines of Zen 3, and saved the output of `bench/store_calls.py` for 40 s, by turns. The tries' change was an earlier form of the one that was kept.

| the slow server keeps | build | the job ended after | one beam's worst lag | calls | of which listings | `status` took |
| --- | --- | --- | --- | --- | --- | --- |
| 12% | c41b78b0 | 44 s | 3.3 s | 13,800 | 1,353 | 3, 2 s |
| | both changes | 41 s | 6.7 s | 13,800 | 206 | 4, 1 s |
| 7% | c41b78b0, twice | 54; 50 s | 12.9; 4.0 s | 33,800; 22,300 | 4,425; 2,686 | 6, 11; over 30 s |
| | both changes, twice | 43; 42 s | 3.7; 4.1 s | 12,700; 13,400 | 184; 184 | 1, 1; 8, 0 s |
| | several keys, and tries that list but copy no log | 42 s | 3.5 s | 13,300 | 756 | 2, 2 s |

On Zen 5 with a quarter of the server's cores, this smaller trial showed nothing: every build kept up. There a server has 16 peers and not 420, and the output has no dumps.

## Why this version had twice the lag on Zen 5

Its beams were stored within about a second, and its CPU was that of d23b0ef. But it moved eight seats. At six looks of seven, the worker that the others awaited was a spare that had just taken one, up to 4.8 s behind them.
Between moves the night won little back. The machines that were left were really starved: their hosts withheld about one core of two. Yet d23b0ef stayed on such machines, and held 6 s.

So the moves are the likely cause. That is not proved: the night without balancing that should have shown it got other hosts.
These machines' tunnels also delay the first packets between two that have not talked lately, which makes a move dearer than a real network would.

## After the change

The next questions needed the full size again. Does the night now outlast a slow server? Do the moves explain the lag? And if a short night keeps up, do ten minutes with faults?

The machines turned out to be Zen 3, as for the long night. 0.1% of packets were dropped on purpose in all four nights, so the runs cannot tell that from the processors.

| build | night | sky saved in the first 50 s | workers' cores | `status` took |
| --- | --- | --- | --- | --- |
| 3c323f0f | | 16 s | 100 | 6 s |
| d23b0ef | | 19 s | 99 | 5 s |
| 3c323f0f | `--no-balancing` | 20 s | 115 | 5 s |
| 3c323f0f | one store server keeps a quarter of its cores | 24 s | 118 | 5, 6, 14 s |

**On these machines neither build makes half of real time, even with a sound store.** The store took a beam in 0.1 to 0.7 s. The workers' machines used under half of their cores, but the fullest got 0.7 of a core and had 1.1 withheld.
Every channel needs every packer, so those set the pace, and a different one was awaited at each look. That is enough to explain the long night's pace. The differences between the rows may only be the hosts' moods: the best had the slow server.

That server no longer stopped the saving. There were about 800 listings in the first minute of sky, against 4,600, though with half as much output due. No leader changed within any of the eight nights.

No short night kept up, so the ten minutes were not run at full size.

### Senders that were taken for stepped clocks

The six senders with the most gaps in each night all had drops counted by their own interfaces, under both builds. But under 3c323f0f some antennas lost far more than their neighbours on the same sender:
one lost 97% in the first night, and six lost 80 to 100% in the last. Listeners said that two of them, whose lines I read, came 30 to 140 ms "earlier than due", from before the first sample on.
The hosts withheld 1.2 of those senders' three cores. So a delay was probably measured while the sender's packets queued, and was too long. d23b0ef has no such check. This is open, and has no test.

Simulated nights agree. One sender of five came 60 to 250 ms late for its first 1.5 to 6 s, and was then on time. If it dropped 40 ms or more on the way, it lost the rest of the night, in 27 cases of 27.
With no drop it lost nothing, in 9 of 9. A clock that steps forward gives those very packets, so no test can ask that they be kept. A fix needs other evidence, such as the other antennas of that sender. [The later fix](../decisions/steps-show-against-a-steady-delay.md) uses the lag's unsteadiness and the width of the hole.

## Ten minutes on a quarter of the array

Does a quarter of the array last ten minutes with faults, and save the right bytes? It does (digest 6a6efd16d0ef8b61), and [another entry](live-runs.md#ten-minutes-on-100-workers) has the lags.
Generators then made 2.16 times real time on those workers.

The worst lag began with the leader's death. The first leader left six slow machines, and never went back to one. The second gave one seat to four of those six in turn, at 195, 208, 227 and 238 s, while spares stood unused.
Speeds are kept only in the leader's memory, which would explain it; why it preferred those machines was not traced. From 413 s on it also went back to machines that it had left itself, but by then it had few other spares.
The log now [keeps who has lost a seat](../decisions/spares-after-a-new-leader.md).

## Also seen, and not changed

While 1,200 antennas' logs are first written, this version lists the marks 5,000 to 8,000 times, and d23b0ef about 4,000 times. Each append of an idle process begins a check of its own.
