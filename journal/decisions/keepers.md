# Keepers, and restarts from floors

## Problem

A [light checkpoint](light-checkpoints.md) took as long as its markers needed to cross the job: 3 to 7.5 s on the live array, where a kill then put beams 5.4 s behind for 31 s.
It could also only be restored whole. Floors rise in each shard alone. They need a home on another machine, and a way to tell whether a set of them can be restored.

## Choices

**Check floors when they are used, and log no keepers.** The first design logged each seat's keeper once it had a whole floor, and each giving up of a floor. That is 400 records for each
run, and a wait for the log before memory can be given back. It also needed a check of every channel at a restart, and that check is enough alone. Tokens are fixed by their index, so any snapshots are a checkpoint if no token between
them is missing. A stale copy either fails the check or is right. The logged design was not built.

**Sealing is both the fence and the question.** Floors have a quarter of a million positions at full size, too many to report at each rise. So workers only say which floors they hold. Once a run or a life has ended in the log, the leader seals its floors,
and gets their positions. A sealed floor takes no rise, so a cut-off worker is never told to release what its successor needs. It costs a restart one round trip.

**A durable checkpoint lowers its offsets, and does not wait.** Having each part wait until the floor had passed it would have added up to a floor's period to every drain, mend and guarded ending, and 12 s behind a backlog. Instead a worker reports the
lesser of each live source's two offsets. A floor that is before the log's offset is not used. A floor that stays put stops counting after 24 s, so that it cannot fill the holders' disks.

**Floors always come before the durable checkpoint.** A first version stamped each floor with the last checkpoint's number, and passed floors over if most were older. It needed a way back for a checkpoint that proved unreadable. Cheap floors rise twice a second, so it could gain little, and was
deleted before it ran.

**`set` and `stop` rest on the replay.** A light checkpoint was logged with a survey of the sources. A survey before each floor would let one frozen worker hold up all floors. So a run from floors commits no checkpoint, ending or stop until no writer is behind its reader.
That shows nothing of a reader that has ended, so floors in which one is ahead of its writer are not used. Holding such a floor back for a survey was the other way, and needed two more messages. Each `set` or `stop` drops the floors of all other runs and lives.

**`give-up` is judged by position.** Dropping all floors would send a job to its durable checkpoint, which reads even more of the stretch that is now zeros. So floors are refused only if a lost stretch begins at or after a source's floor. If a job that has lost input diverges in a run from floors, it tries the durable checkpoint before it fails.

**A keeper with no memory drops its copy, and the shard releases anyway.** The worker's own copy still serves when any other worker fails.

## What it costs

- Light checkpoints took turns between two pairings, so ten deaths among 400 lost both one time in 75. With one keeper it is one time in nine, as drawn in a test. A second keeper would make that one in 700, and double the bytes. It was not built.
- An unpaced job used to take a light checkpoint for a move. It now waits for a durable one.

## Stale copies

The check at a restore makes a stale copy safe, but it costs a restart from the durable checkpoint. The simulator found six sources.

| source | now |
| --- | --- |
| A shard gave its floor up and released at once. A worker that was short of memory had just hung up on its keeper, so that never heard | Having no floor is an empty floor. It is numbered, sent and answered like any other, and nothing is released before the answer |
| A worker that was replaced came back with its old floors, and the next life and its keeper then died | The log says when all of an epoch's floors are kept. Earlier lives' are then not used |
| A worker that had lost its seat for silence was made its successor's keeper, so the leader never heard of that copy | A silent worker with no seat keeps nothing |
| A new life has no floor from its start, and releases. It is then replaced from the floor of the life before | It stays: one seed in 20,000. Holding its releases back could keep it from ever having a floor |
| A keeper was replaced while it was cut off, so it never heard that it should forget its copy. The worker and its next keeper then died: one seed in 26,000 | The leader drops every other copy once a seat's keeper has the floor. A drill that is aimed at it failed 10 of 24 seeds before. Dropping the copy as soon as the keeper is replaced would leave a moment with none |
| A former keeper greets a new leader before the present one does | It stays, if the last leader died before that keeper was back. Closing it needs each keeper in the log. A writer refuses a reader that attaches before what it had released, and the job restarts |

## Why restores lacked floors

The simulator said that 995 of 2,714 did. That count included first runs of unpaced jobs, which have none. Of the paced and live jobs in 20,000 seeds, 5,714 runs started from floors and 3,554 did not:

| runs | why |
| --- | --- |
| 1,630 | a floor's two holders had died, or a process had just ended. Drawn faults often kill every worker, or one with its keeper. In a smaller batch, endings were a quarter to a third of these |
| 1,486 | the workers had a few megabytes each. These were not told apart further |
| 245 | some floor had not been kept yet |
| 193 | one had been given up |

In nights of 20 antennas on 8 and 12 workers no floor was given up and no kept token dropped, also while one was 11 s behind.

## The design's nine holes

The tests are in `sim/src/drills` unless a file is named.

| hole | how it is closed | test |
| --- | --- | --- |
| 1. `Attach` releases what no keeper has | it releases only what a kept floor has passed | `an_attachment_that_releases` |
| 2. a restart from floors that are no checkpoint | the leader checks every channel first | the check of each restore, `a_worker_dies_after_its_keeper_or_with_it` |
| 3. a new keeper has no floor, or a stale one | the old one keeps its copy until the new one has answered, and no keeper is logged | `a_worker_dies_after_its_keeper_or_with_it`, `a_release_before_the_keeper_has_the_floor` |
| 4. input is freed that a floor needs | the leader refuses a floor that is before the checkpoint's offsets | `a_copy_that_is_older_than_the_live_input_gives_way_to_the_checkpoint`, `a_floor_whose_input_is_freed` |
| 5. lives abandon every checkpoint | the next has no rest, and moves wait for it. Loops that feed no sink held it up in two ways, both fixed | `checkpoints_go_on_while_a_worker_dies_every_second`, `checkpoints_go_on_after_a_new_life_of_a_loop_that_had_been_stopped` |
| 6. healthy holders are replaced | a holder's timeouts are its own, and a seat's replacement leaves it in place | none of its own here; see the holders' simulation |
| 7. a bad worker's peers use up the spares | the end that stays is a suspect at its next broken path | `a_worker_that_reaches_no_other_costs_two_spares_at_most` |
| 8. a loan is withdrawn too soon | there is [no such timer](loans.md) | `core/like_queues_grow_one_by_one` in `tests/bugs` |
| 9. `give-up` | floors before a lost stretch are refused, and a divergence falls back to the checkpoint | `a_floor_before_a_stretch_that_is_given_up_is_refused` in `job/floors/check.rs`. The simulator has no `give-up` |
