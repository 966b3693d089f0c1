# One ended branch keeps all of a capture's input in the store

**Found by** a tester (a model).

**How it showed.** A capture journalled three antennas, and the job took only the first five tokens of one. None of the other two's input was ever freed, though it was used and their output saved.
So the store grows at the rate of up to 64 antennas until `kahn rm`, and once it is full the capture's samples become gaps.

**Promise.** "In the store, a live job keeps two checkpoints, and the input since the older" (`docs/live.md`). Only "unread input stays until `kahn rm`".

**Cause.** Read. A capture's sources share a lane, and each batch has parts of all. `Contents::trim` drops a batch only when every part is spent.
`Journal::trim_without` leaves out the sources that are `over` only for the workers' journal, where `live/one_ended_branch_fills_the_disks` was the same bug.

**Weighed, and not built.** Freeing such a source with its lane takes one line, but deletes unread input that is promised to stay. Keeping it needs a new format: the trim would copy that source's parts to
objects beyond the lane's horizon, and list them in pages of their own, which a read searches first.

**Test.** `uses/ended_branch_keeps_all_of_a_captures_input`, expected to fail.
