# Released samples became zeros when the good disks were late

Found by an independent tester (a model). After a power cut one holder came back empty, and the two good ones 15 s later. A job that was behind saved zeros for all that had been released.

**Cause.** After 9 s a change of holders went on with whatever had answered, and called the rest a gap.

**Fix.** No timeout ends that wait ([the rules](../../../docs/live.md)). After 5 s the next epoch begins at the present, and the stretch between is *in doubt*. Once the disks answer, the owner seals it in pieces, each an epoch that is put into the middle of the log. `kahn give-up` is for disks that never return.

**Test.** `a_stretch_waits_for_good_disks_however_late_while_later_blocks_are_released` and `two_old_disks_do_not_outvote_a_good_one_that_is_late` in `crates/journal/src/sim/drills.rs`; the simulation's black-outs; the trial `released_samples_survive_random_faults`.

**Rejected.** Trusting one restarted holder whose disk has the right id: an old copy has that too.

**Cost.** After a power cut from which a machine does not return, the night waits for the operator; it used to go on after 9 s. The stations' logs are now format 2.

**Left.** An old disk that is newer than the jobs' logs, beside two replaced ones, passes for good. That is three bad disks.
No fix is possible short of a write to the log for each release: every disk and the log are then just as after a power cut at the moment of the copy, with two disks
replaced, from which a night must go on by itself. While a job reads, its log is about a second behind, or up to 30 s while an antenna is dead. The lost blocks get `gap` events.
Noticing would save none of them, since all three copies are gone. Telling a copied disk by its files' inodes would miss a snapshot of a device, and would stop a night whose disks were moved with `cp`.
`an_old_disk_beside_two_new_ones_is_noticed` is expected to fail.

**A second reader (a model) agrees.** Only something outside the three disks can tell, and the log is the only such thing. Reserving blocks in it ahead of their release gives an upper bound, which a good disk falls short of too. Distrusting every lone disk would stop the night after the loss of two machines, from which it must go on.
