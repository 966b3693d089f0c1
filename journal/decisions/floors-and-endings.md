# A floor holds an ending only after a checkpoint

**The problem.** A stop, a `set` and a mend must fall beyond all that any process has seen. A reader that is ahead says so when it attaches, by a count of tokens. But it may also have seen its input end,
and a writer's last tokens may all be dropped. Floors rise with no survey, so nothing recorded how far the run had come by then. [Five bugs](../bugs/changes/changes-cut-before-an-ending.md) came of that.

| option | outcome |
| --- | --- |
| keep "has seen the end" in each snapshot, and refuse more floors | Not built. It is a fourth special case, and leaves loops that the leader has stopped |
| count a closed writer as left to replay | Not built. A `set` asks only the processes downstream, and that writer is upstream |
| no floor holds an ending until a checkpoint that was ordered after it is committed | Chosen. Every checkpoint is committed with a survey, so the log then has the positions. Three special cases went |

**My wrong guess** was that the next checkpoint's order would tell the shards soon enough. A sink's ending behind a fork enters the log with its checkpoint, and floors from before it are then of no use.
That window grew by one rest, and a drill of 24 replacements had a restart. So once any process is over, the leader announces each commit, and the floors rise at once.
The window is now a few milliseconds, where it had been up to half a second, and two drills that were expected to fail pass.

**Not merged.** A stop, a `set` and a mend still ask the shards in three ways, and all three wait for the same frontier. A `set` asks only downstream, so that it need not wait for an unrelated replay.
A stop in a run with no floors does not wait for a writer that is behind its reader, since no sink may need that writer, and the log covers it.
