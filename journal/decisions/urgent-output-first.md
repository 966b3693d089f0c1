# Urgent output goes first, and passes what is slow

**Problem.** On 400 workers the slowest 1% of beams was 4 to 8 s late while no worker was, and stalls named puts of output while a plain put took 0.03 s.
One frozen server of eight added 22 s. `status` took 3.5 s in a live night. The records and the code showed these causes:

| cause | rule now | where |
| --- | --- | --- |
| Gatherers were the last seats, so the slowest machines, and kept their workers | The leader names two in each heartbeat, and replaces one whose machine is slow, or that is overtaken for half a second | `leader/gatherers.rs` |
| A worker could not tell a slow gatherer from a slow store | Late output goes to the second gatherer once it has waited twice as long as that one's own puts take | `gathering/mod.rs`, `pace.rs` |
| A dump's tokens are under 1 MiB, and the window began narrow. So dumps were gathered one by one, into the beams' objects (read in the code, and not counted) | Tokens of 256 KiB or more have their own queue, group and window, which begins at 4 MiB. A failure stops only its own class, and less urgent ones | `worker/class.rs`, `upload.rs` |
| Turns followed the time of large puts, with a target of 1 s | They follow the time of small calls. Smaller tokens go first and checkpoints last, by up to 1.5 s | `gathering/turns.rs` |
| Each worker repeated large puts by its own few timings | They are repeated only after 2 s of stillness | `store/src/objects/copies.rs` |
| A repeat went to a random key, and two that stuck used up a process's allowance | It looks at four to eight unused keys, and goes to the first that answers. A mark has as many keys | `objects/attempts.rs`, `spread.rs` |
| An object that was put just before its server froze has no other copy | A gatherer keeps its objects for 4 s, and a follower whose read is late asks it | `gathering/recent.rs` |
| `status` slept 2 s to see whether gaps go on | An antenna's owner tells the gaps of its last 2 s | `watch/src/loss.rs` |

The second gatherer is the cluster's budget for repeats: if the store is slow, so are its puts, and nothing is sent again.

## Measurements

All but the last are on one machine that was loaded to several times its cores, and each figure is of one run. The new builds were less optimized than 68b224c4.

**Bursts.** 96 workers save beams and weights, and 58 of them 5.76 MB every 10 s, behind a gateway that shares six cores at an erasure-coded store's prices. That uses 86% of them. Calm, beams are 0.35 s behind.

| build | worst lag | MB offered; of those, repeats |
| --- | --- | --- |
| 68b224c4 | 1.4 s | 1,709; about 150 |
| turns by small calls, four at least, and patient repeats | 1.1 s | 1,531; 3 |
| two turns at least, and the gatherer's own puts are timed too | 0.8 s | 1,475; 0 |

That load has one sink on a worker and no dumps, so it does not show what the lanes gain.

**One of eight MinIO servers frozen for 30 s,** in two erasure sets, with 24 live antennas. The lag is that of `cat --follow`, and 0.8 s when calm.

| build | added | why the worst was late |
| --- | --- | --- |
| before | 22 s | |
| repeats at keys that answer | 6.6 s; 14.9 s | a follower's read of an object on the frozen server |
| followers ask gatherers | 13.3 s | the same, probably since that gatherer had just been replaced. Looks at a mark cost 2 s, twice |
| those two mended | 1.2, 1.2, 1.7, 3.3 and 11.7 s | in the last, a follower's read again, probably of an object that a worker had put without its gatherers |
| such a worker keeps its object too | 2.5 and 2.8 s | not traced. `status` showed the saving itself late |

So the aim of 2 s was met in three runs of the last seven. Nearly every repeat is answered 10 to 20 ms after it is begun.

**On 400 workers,** in nine runs, the store was offered 1.01 to 1.07 times the output and checkpoints. But seven had stall events for puts that took over 3 s, most of them at the first
integration or the last, and the last output came 2.5 to 4 s after the computing. So the turns may begin too few, or grow too slowly. The records do not count them.

## What MinIO does meanwhile

Keys of the other set take 0.03 s throughout. In the frozen one's set, puts and reads hang, while a look at an unused key takes 1 s, and later is sometimes quick.
The set is a keyed hash of the name, and no reply of the S3 API shows its key. Listings take 10 to 16 s. So `status`, which lists the marks as it opens the store, took 3 to 10 s, and checkpoints come late.

## Wrong guesses, and what was not built

- **That one overtaken offer shows a slow gatherer.** A stuck key does that too. Gatherers changed every few seconds, and each new one waited a second before its first repeat.
- **That marks at more keys would always be found.** A bulk delete seems to lock all of its keys until the slowest set answers, so a look at the mark before hung. It now ends once etcd has a newer one.
- **That four turns are too few.** With two gatherers and six cores they were too many.
- **Sending each repeat to several keys at once** needs no looks, but multiplies the bytes.
- **`may_wait`** is declared by the correlator, and not by its sink. Tokens' sizes give the same order, and need no plan.
- **Holders' figures on heartbeats** were not built. `status` still asks every holder, once. At full size a look took 0.9 s before any gap, against 0.7 s for generators.

## Costs

- A beam in tokens of 256 KiB or more counts as bulk, so it is not overtaken. It still goes before larger tokens.
- An overtaken gatherer's object stays in the store until its job is removed.
- A store of five to eight servers gets eight keys for each mark, where it had two.
- The simulator models neither the second gatherer nor the turns. Their tests are in the runtime.
