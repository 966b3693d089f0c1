# A copy of a late seat

**This is a design, read from the code. None of it is built.** It is to be judged with [`bench/spells.py`](one-machine-as-a-cluster.md).

With deep queues, the job still runs at the pace of the few machines that are out of cores, while the mean machine has two thirds of its own free.
Today's [move](stragglers.md) cannot help. It takes one seat at a time, needs an idle spare, stops the seat while its successor replays,
abandons the checkpoint, and does not exist for unpaced jobs, which have no floors. A fluid model of the same record ranked the ways:

| with deep queues | lag: median, slowest 1% | unpaced pace |
| --- | --- | --- |
| fixed seats | 7.6 and 18 s, rising | 1.24 |
| move, only to 4 spares | rising | 1.32 |
| move, to busy workers too | 0.8 and 2.5 s | 2.15 |
| start a copy there, which takes over once it is level | 0.8 and 1.5 s | 2.52 |

That model's machines were too fast, so only its order counts.

## The rule

**A copy is a life that is not yet in the log, and that only reads.** It gets the seat's input, and all that it writes is summed and dropped.
Only the logged life gives tokens, output, floors, endings, findings or parts of a checkpoint. So a copy may be dropped at any moment, and a new leader drops them all.
Taking over is today's `RunChange::Life`, with its replay already done. No stored format changes.

1. The leader picks a seat and a host, and logs a `move` event with `replaced`.
2. The copy *attaches* to each writer, which from then on keeps what the copy has yet to get. Only then does it fetch the floor from the keeper, which does not seal it. If a writer no longer has what that floor needs, the copy is dropped.
3. Each writer serves it from the kept tokens, with a cursor and a credit of its own. Only the logged life's credit holds a writer back. A pin that lacks memory drops the copy.
4. The copy keeps what it writes, as any writer does. Readers pass their `Release` on to it, so it keeps no more than the logged life. It holds its sinks' output from the floor on, until the log has that.
5. When its positions are at or beyond the logged life's, the leader logs its life. Readers attach as they do today, and compare sums, so copies that differ fail the job.

A copy of a channel's seat takes 24 MB of packets for each second that it replays. With a floor 2 s old and a seat 1 s late, it is level after about a second on a sound machine (reckoned).
Sending twice falls on the packers' workers, which are not the late ones.

## The steps, each of use by itself

Files are under `crates/`.

| | step | files | invariant for the simulator |
| --- | --- | --- | --- |
| 1 | **Guests.** A worker holds several seats of a run. Its runs are already keyed by `Tenure`, but every first life is 0, which is enough since a guest's is later. The leader's `Member::runs` and `Roster::links` become keyed by tenure, and so does news. Letters to a seat on the same worker skip the socket. Two tenures share a lane as two jobs do | `core`: `leader/members.rs`, `leader/job/{roster,seats,news,room,adoption}.rs`, `worker/{mod,outbox}.rs`, `leader/job/floors/choice.rs`; `runtime`: `lane/hosted.rs`, `peers/mod.rs`; `protocol`: `control.rs`; `sim`: `world/wires.rs` | a seat and its keeper never share a machine |
| 2 | **Room for one guest** is set aside by the plan: a seat's least memory and shallow queues. Its depths are loans. The late host frees its own only after the takeover | `core`: `plan/{depths,memory}.rs`, `leader/job/room.rs` | no worker passes `--memory` with a guest at full depth |
| 3 | **Many at once.** `run.handover` becomes a map. `Seats::note_ready` announces each life by itself, and not once all vacancies are full. `MOST_LIVES` counts only losses | `core`: `leader/job/{run,seats,relieving}.rs` | a slow restore delays no other seat's |
| 4 | **Choosing.** A seat is due when `holdups` finds it 0.5 s late for its CPU, or silent. A host is ranked by `(1 - withheld) / (its load + the seat's)` over 3 s, and must offer 1.5 times the present one. Gatherers and keepers use the same rank. This replaces `stragglers.rs` and its prices | `core`: `leader/job/holdups/`, `leader/job/{stragglers,speeds}.rs` | on equal machines, and behind a slow store, nothing moves |
| 5 | **Checkpoints survive a life.** `take_lives` spoils the snapshot today, since markers may be lost. A marker is a position, so a writer repeats it in its answer to `Attach`, and the copy is given the order too. If the old life's part is durable, it stands; otherwise the copy's does. A copy that began beyond the cut must wait for the old life's part before it takes over | `shard`: `lives.rs`, `snapshots/`, `channels/attach.rs`; `core`: `leader/job/checkpoints.rs` | with a move every second, checkpoints commit, and each is one cut |
| 6 | **The copy** | `shard`: `channels/{sending,kept,attach,replay}.rs`, `lives.rs`, `saving.rs`, `message.rs`; `core`: a new `leader/job/copies.rs`, `worker/floors/{keeper,restoring}.rs`; `protocol`: `lives.rs`, `plan.rs` | nothing of an unlogged life is ever read or committed; a pin never blocks a writer |
| 7 | **Unpaced jobs** keep tokens and take a floor only for a seat that is due. So they pay for no floors on even machines | `core`: `plan/planner.rs` (`keeps`), `leader/job/floors/keepers.rs`; `shard`: `channels/replay.rs` (running sums) | |

Steps 1 to 5 are the plain move, to compare the copy with.

## What needs care

- **`set` and `stop`.** A copy gets the run's assignment, with its holds and logged positions. But it may be ahead of the logged life, and so beyond a position that is chosen later. So a hold drops the copies of seats that it touches.
  A takeover is refused while a survey is under way, and only for so long. A copy that is level leaves no writer behind its reader, so `Frontier::is_behind` stays false and changes do not starve.
- **A sink that writes outside the store** has no copy. Its seat gets the plain move.
- **Live sources** read from holders, which any worker can do. Until placement allows that, a station's copy must be on one of its holders.
- **A machine's two workers are late together.** Moving one of them halves its load, so the leader should move one and look again.
- **Seats never go home by themselves.** A worker that has lost its seat is the best host once it is fast again, so guests do not pile up.
- **Step 7 has the late machine serialize and send 6 MB,** which takes it about 0.2 s at a fifth of its speed (reckoned).
