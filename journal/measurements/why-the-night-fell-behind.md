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

**One slow store server brings the failure back, in both builds.** The long night had no trace, so that it was the same failure is an inference: it had such a server, the same idle workers and the same silent `status`.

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

## After the change

The next questions need the full size again. Does the night now outlast a slow server? Do the moves explain its 11.1 s against 5.8? And if a short night keeps up, do ten minutes with faults?
