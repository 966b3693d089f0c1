# In trouble, the cluster offers the store no more

**Problem.** At full size a job that saved 0.9 GB sent the store 14 GB, and saved no beam for 24 s. Reviewers (models) traced that with 96 workers on one machine, behind a gateway
that shares ten cores among calls at an erasure-coded store's prices. Each remedy for a slow store had been tried on a few processes and had a budget for each process.
Four hundred of those budgets were the storm.

**Rule.** Whatever is done only in trouble has a budget for the cluster. The leader, a gatherer or the store itself holds it.

| was | is | where |
| --- | --- | --- |
| each worker with a late request tried the store once a second | the leader deals turns: one, or four while its own tries are prompt, and two more for each that is then in vain | `core/src/leader/tries.rs` |
| each process with stuck puts sent every server 32 MiB or more | the first to claim a period does, if its puts are still stuck once the server is quick | `store/src/objects/jams.rs` |
| a shard's wait for its queues began at the checkpoint's order | it begins when the last source upstream took its snapshot | `shard/src/snapshots/` |
| workers left a gatherer whose put took a second, and each put alone | they stay while it has the store in reach, and it gathers on while four puts are under way | `runtime/src/gathering/gatherer.rs` |
| all large puts went at once, each with its own look at the marks | a gatherer admits four, or more while they take under a second, and confirms them | `runtime/src/gathering/turns.rs` |

The gatherer sees the newest mark after the put has ended, and then the object, both in its own bucket. So [the guarantee](put-then-mark-then-object.md) is the same. If it sees either not, the worker looks itself.

## Measurements

The store has a twentieth of its cores for 20 s. One run each, on a machine loaded to several times its cores. The new builds were unoptimized.

| build | work offered, over the usual | tries in the spell | flush | beams on time again |
| --- | --- | --- | --- | --- |
| fbd7538b | 2.5 | | | not within 30 s: 49 s behind |
| first version | 1.2 | 17 calls a second | 400 MB | 10 s after it |
| fewer tries on a slow store; no flush once puts pass | 0.9 | 2.6 | none | 10 s after it |

With release builds, and no spell, 58 workers each saved 5.76 MB every 10 s beside the beams, to a store of six cores. One run each:

| build | worst lag of a beam | cores offered | of those, tries and repeats |
| --- | --- | --- | --- |
| fbd7538b | 29.5 s, rising | 8.3 | 4.8 |
| now | 1.6 s, from a calm 0.5 | 5.1 | 0.06 |

The rules were built together, and I did not time them apart on real processes. The reviewers' prototype did, for bursts of visibilities: a lag of 15.8 s became 8.6 with few tries alone,
8.3 with few large puts alone, and 1.4 with all. No rule but the first shortened the recovery by itself.

Three were measured alone:

- **Turns at trying.** In the simulator, 40 workers with a turn each offered a crawling store 21 s of work, against 18 s in as long before, and a job of 55 s was saved after 70. With turns it is saved within 56.
- **The checkpoint's wait.** 18 antennas, unpaced, on 40 workers that share two cores, two runs each. The largest checkpoint had 58 and 63 MB without it, and 7.8 and 7.9 with it. With ten idle cores both have 6 MB.
- **Gathering on.** In the simulator's model of it, on a store of two cores, the last output of a job of 55 s was saved after 59 s without it, and within 56 with it. After a spell the offers are out of step, and each was a call of its own.

## At full size

On 400 workers, the store was sent 1.04 to 1.28 times what was saved, checkpoints and restarts included. fbd7538b sent 1.0 to 1.95 times. The records count no calls, so the causes below are read from stall events, and not proved.

- **The gatherers are the slowest machines.** They are the last seats, and seats are ranked by speed. In three runs, nearly all listed stalls were of the workers of the last two seats, which shared a machine each time.
  Most were of dumps or checkpoints, while a plain put took under 0.5 s. In one, the last machine ended 9 s after the rest. A slow gatherer now keeps its workers and gives their turns, so it costs more than it did.
  Taking the first seats should help, and has not been tried.
- **The run that sent 14.1 GB for 11.0** had stalls at all eight gatherers, and plain puts of up to 1.8 s. So there the store was slow. fbd7538b's run beside it sent 14.7 GB, but ended 7 s sooner.
  The excess is checkpoints or repeats; the records do not say which. Four turns for each gatherer may be too few when puts are slow for another reason than their number.

## Wrong guesses, and what was not built

- **That a fixed few turns would do.** A rack that is cut off would be found four workers at a time, with a recovery for each four. So turns grow, but only on evidence that the tries never arrive.
- **That "the leader is answered" is such evidence.** On a crawling store it is answered now and then, and the tries alone cost more than the store had. Its answers must be prompt.
- **That a flush could be claimed like any put.** The one attempt might go to the frozen server, and in the first run nothing was saved in 60 s. The claim now goes to a server that has just returned a greeting.
- **That the flush's probes would spare a store that was only slow.** They waited out the spell, passed, and the flush hit the store as it caught up.
- **Beginning the wait anew at every marker,** as the prototype did, was not built. Along a chain of full queues the waits would add up, to the limit of 120 s. Markers carry the wait's age instead.
- **Turns from the leader for large puts** were not built. They would wait for heartbeats, and stop without a leader.

The new schedule of checkpoints made two of the simulator's seeds reach old faults, which are fixed: a life began from a floor that the last one had passed, and a worker no longer had room for its own share once it led.

## Costs and limits

- Repeats of late puts still have an allowance in each process. They were 3% of the work here.
- A gatherer that returns greetings, but whose path drops large packets, holds its workers until its first put fails, which takes 30 s. It was 1 s.
- After another's flush, a process repeats its stuck puts only at its next trial, up to 10 s later.
- The pieces of large states, and live input, take no turns.
- One frozen server of eight still holds beams up, by 22 s in one run. Nothing here steers a repeat to another erasure set.
