# Behind any fork, an ending counts only with a checkpoint

**Problem.** A sink whose end is in the log is restored as over. If the checkpoint is older, a mend gives the fork's other branches other tokens: about 80 of 100
in `core/mend_rewrites_tokens_that_an_ended_sink_has_saved`. On d23b0ef that script now shows three ways in: a sink that has ended, one that is stuck, and one that ended under an earlier release.

| option | result |
| --- | --- |
| Guard only the branches of users' code, and only `Ended` (d23b0ef) | All three are wrong |
| Replay ended sinks | Not tried: a sink that writes elsewhere would be started on its whole output |
| Guard every fork, and `Stuck` too; refuse a mend where `closed_at` is unknown | The first two are right. It cannot reach the third, whose ending is in the log already |
| That, and a restore marks `closed_at` unknown for a sink that the log has as over and the checkpoint does not | **Chosen.** All three are right. By the code, it also covers a fall back to an older checkpoint |

**Wrong guess.** The mark was first set where a snapshot is put back. The third case stayed wrong until it moved to the end of the restore, which a job with no checkpoint passes too.

**Cost.** `ended` and `stuck` show a checkpoint later, or only at the job's end beside a backlog that no checkpoint can hold. An unknown `closed_at` refuses such mends for good.

The simulator used to skip mends behind ended processes, which is why it never found this. It now makes them.

## Input that a mend has unread

The log's count of used input outlived a mend, though the new network may stop short of it. A mend now clears it. So a mended job whose reader was already over kept used input until `rm`:
one of 200 seeds of the drill for standing backlogs did. The simulator now also bounds what every finished job frees, by what its readers took since the last mend. Before, any amount passed.

That was first excused in the check. Without the excuse three drills failed.

| option | outcome |
| --- | --- |
| The mend's record keeps the count where the checkpoint has the reader as over | Not built. It changes the log, and does nothing for a reader that only a floor has as over |
| The source's end reports its length, so that the leader can tell that all was read | Not built. It frees no more of a fed stream, and changes a message |
| A reader that is restored as over reports `closed_at` | **Chosen.** No mend can move a channel whose reader has ended, so that position stays true |

That frees every byte that was read. Whether the stream had ended there is still forgotten, which matters only to antennas, and is a known issue.

Seed 9005219 failed the stricter check. A second life took one token that no sink needed, and the job then went back to a point at which that reader had ended without it.
The token is kept, as input that is not known to be used must be. That seed's schedule has since shifted, and it passes under 100 others too. [A like failure](../bugs/testing/weakened-checks.md#the-check-of-used-input) was the check's.
