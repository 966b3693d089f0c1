# A rack that was cut off sealed zeros for the whole partition

Found by an independent tester (a model). One listener and two spares lost the antennas and the other listeners, but not the log. They won the change of holders.

**Cause.** A listener's clock runs on through silence, and only the epoch's holders were asked.

**Fix.** Each epoch records which listeners did not answer. A silence is not sealed if it began as one of them was lost, if no other was running, or if they are most of the listeners. The side with fewer listeners also waits 3 s longer to change the holders.

**Test.** `a_rack_that_is_cut_off_from_the_antennas_seals_no_gap` and `a_dead_listener_holds_up_neither_a_dead_antenna_nor_lost_packets` in `crates/journal/src/sim/drills.rs`; the simulation's cut-off racks.

**Rejected.** A majority of listeners: the deaf side can be the majority. Waiting for every listener before any gap: one dead machine would stop the night at the first lost packet.

**Left.** See [absent listeners](holders-absent-listener.md).

**Cost.** Losing two listeners at once stalls their antennas 3 s longer. If an antenna also falls silent, the job waits for them or for the operator.
