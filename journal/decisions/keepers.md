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
