# An input that was added to an upgraded `gather` came out of turn

**Found by** an independent tester (a model).

**How it showed.** A `gather` of df82f81 stood in mid-round, and a mend gave it a third input before it had fired again. It then went 0, 2, 1 for good.

**Cause.** The old state lacks the mark that it has gone round, so the new input was read as part of the first round.

**Fix.** In a first round the waiting inputs are in order, and no turn has begun at one of them. A state that shows otherwise has gone round; in any other, reading the new input next is right.

**Test.** `operator/input_added_to_an_upgraded_gather_comes_out_of_turn`.
