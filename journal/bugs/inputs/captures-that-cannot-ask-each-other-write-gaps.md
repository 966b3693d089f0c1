# Captures that could not reach each other wrote gaps over what the other held

**Found by** a developer (a model), by reading, and then shown by another.

**How it showed.** Two captures each missed a tenth of an antenna's frames, but never the same one. The link between them was cut, and both reached the store. A tenth of the night was zeros.

**Cause.** After 3 s with no answer a capture gave its holes up, unless the other's [signs](deaf-capture-wins-the-race-after-an-outage.md) showed that it held more bytes in all. That says nothing of any one frame.

**Fix.** The same questions go through the store (`capture/relay.rs`), which replaces those signs. The other is given up once it has been absent from a working log for 3 s.
One that is there, and cannot store its answer, is given up only when half of the asker's memory is used and the asker's own puts have worked for 3 s.

**Rejected.** Taking turns at writing, each up to its next hole: at 1% of loss a turn is 0.16 s of samples, and takes longer than that.

**Test.** `inputs/captures_that_cannot_ask_each_other_write_gaps`, also with `--outage`.

**Cost.** A capture with a peer reads one log five times a second, where it read one for each lane four times. During a cut, a round of questions takes two appends, a put, a get and a delete, and about half a second.
A dead peer's holes wait about 0.4 s longer. A capture that dies with an answer on its way leaves that object until `rm`.
