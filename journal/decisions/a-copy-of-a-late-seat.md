# A copy of a late seat

**Copies are off by default,** since [on real machines](../measurements/full-size-with-moves.md) they shortened a move's pause and not the job's lag.

**The problem.** With deep queues, the job still ran at the pace of the few machines that were out of cores, while [the mean machine was idle for two thirds of the time](../measurements/full-size-with-slack.md).
A seat must leave such a machine. But a [plain move](guests.md) stops the seat, and its next life first replays from a floor that is up to 2 s old. Every beam waits for that, about once a second at full size.
A fluid model of the recorded slow spells ranked the ways. Its machines were too fast, so only its order counts.

| with deep queues | lag: median, slowest 1% | unpaced pace |
| --- | --- | --- |
| fixed seats | 7.6 and 18 s, rising | 1.24 |
| move, only to 4 spares | rising | 1.32 |
| move, to busy workers too | 0.8 and 2.5 s | 2.15 |
| start a copy there, which takes over once it is level | 0.8 and 1.5 s | 2.52 |

[Whom to relieve](../../crates/core/src/leader/job/relief/mod.rs) is decided elsewhere. This page is about how.

## What was built

**A copy is a new life whose neighbours have not been told of it.** Only the logged life gives tokens, output, floors, findings or parts of a checkpoint. So a copy may be dropped at any moment, and a new leader drops them all.

1. The leader has the seat's keeper *pin* its floor, and draws the copy's number in the log.
2. The copy is planned and restored as any new life is, and dials its neighbours meanwhile.
3. It *fetches* its input from the tokens that its writers keep. Its other letters are dropped. Its worker holds its output, and the leader its news.
4. Every 50 ms the leader asks the logged life how far its outgoing queues have come. The copy passes over what it writes up to there, and says how much it lacks.
5. When that is nothing, the leader logs it as the seat's life. Takeovers are logged together, a millisecond for each seat apart, since each is told to every worker. It then treats every neighbour as one with a new life: both sides attach, and compare sums. Its output is compared with what has been saved meanwhile. So copies that differ fail the job.

| the copy | what follows |
| --- | --- |
| has gained nothing for 1 s, and the logged life has not answered | it takes over. So a frozen seat costs what a plain move does |
| the same, and most of its answers say that it idles | it takes over. It may need the room that a replay gets only from its readers |
| the same, and it is busy and further behind | it is dropped. A bad choice of host costs no pause |
| has run for 6 s | it takes over, since its writers' floors wait for the pin |
| its seat's worker is lost or silent | it takes over at once, with the replay that it has done |
| meets a `set`, a `stop`, a mend or an ending; lacks memory or tokens; fails | it is dropped, with a `move` event whose code is `copy_dropped` |
| has a sink that may write outside the store | its shard opens nothing, and the seat moves plainly. The leader has no kinds, so only the shard can tell |

The code is in `core/src/leader/job/copies/`, `shard/src/copying.rs` and `shard/src/channels/fetching.rs`. Copies are off unless the leader's environment has `KAHN_COPIES`.

## The options

These were weighed by argument. Only the last column was built.

| question | not chosen | chosen |
| --- | --- | --- |
| which of the two is in the log meanwhile | The new one, with the old running on unlogged until the others are told. That is nearly the plain move's code. But the seat is vacant throughout, so its output is not saved, and a copy that fails restarts the job | the old one |
| what keeps the copy's input | A pin at each writer, with releases passed on from the readers. That is state in 120 writers, which each must hear of the copy's end | One pin at the keeper. A life releases only what its keeper has answered for, so every rule about floors holds as it is |
| how writers serve it | A second cursor with credit of its own | One request at a time, for up to 256 KiB. A writer knows nothing else, and a lost answer only delays the copy |
| when it is level | Asking its readers, of which some are always late. Or when it has drained its input, which with 7 s of backlog is long after it has passed the late seat | asking the logged life, with a patience |
| how far it may write | Without limit, into kept tokens. An unpaced source would fill the memory | as far as the logged life has sent |
| its number | Renaming it at the takeover. Firings, saves and reads come back under the old name | It is drawn at the start, so epochs have gaps, and a life's number may be below its epoch. The log has two new changes, `Copy` and `Takeover` |
| deadlocks in a copy | Looking for those within it. Its growths had no cause that the job had, and the simulator refused 20 of 2,900 seeds | none until it has taken over |

## What it gains and costs

**It shortens a seat's pause to about 5 ms. That it lowers a job's lag is not shown.**

| lag of beams: median; slowest 1% | copies | plain moves | no moves |
| --- | --- | --- | --- |
| [400 real workers](../measurements/full-size-with-moves.md), on calm hosts | 1.7; 4.5 s and 1.7; 3.6 s | 2.2; 3.7 s | 1.3; 2.6 s and 1.7; 3.2 s |
| `bench/spells.py --small`, while inputs still counted for being level | 10.4; 15.8 s | 15.8; 22.0 s | |
| the same, later | 17.2; 35.9 s | 3.8; 8.0 s | |
| the median pause in that pair | 5 ms | 275 ms | |

The small runs are single ones, of unoptimised builds on a busy machine. The bad one had 322 growths, and was not traced.


- Its writers send the replayed input twice, unpacked the second time. A plain move does too. What is new is the input that comes while both run.
- The seat's memory is taken on two workers while it lasts, and the seat's floor stands still.
- The late machine goes on working, and sends a floor in vain every 2 s.

## How it is checked

`shard/tests/lives` starts 40 copies in each random history, and has them take over or be dropped at random, amid deaths: 8,000 histories passed, and a copy with other tokens is always caught if a reader had one.
The simulator's seeds from 5,000,000,000 make about 11 copies each. `drills/copies.rs` adds changes, mends and deaths of leaders and keepers. Four planted rules are caught: no pin, a copy that speaks, one that outlasts a `set`, and one of a user's sink.

The simulator missed a fault that real processes showed: after a mend that renumbered the processes, a copy's output was compared with another sink's position.

## Open

- A copy begins without the room that its seat's queues had been lent. An antenna's copy then only waits, and takes over early. It should be given the same shares, or be dropped.
- A drain moves plainly.
- With little memory, a writer can drop kept tokens just after a takeover, and the job restarts, as after a plain move: 7 of 3,000 seeds with constant moves. Four more failed in other ways, and were not traced. None had wrong bytes.

## Wrong guesses

- That the copy should take part in checkpoints. [The old life's snapshots stand](guests.md), so it need not.
- That a copy which lacks input should halt. It may be in the log by the time that it hears, and halting then restarted 6 of 400 histories.
- That a copy is level only when its inputs are too. A late seat's inputs are full, so 54 of 67 copies waited out their patience.
- That no format would change.
