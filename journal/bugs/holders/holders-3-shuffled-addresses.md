# Workers at each other's addresses turned released samples into zeros

Found by an independent tester (a model). Six workers restarted with every disk whole, but at other addresses.

**Cause.** An epoch knew its holders only by address, so strangers answered for them.

**Fix.** An epoch records each disk's id. If a disk is not at its address, every worker of the map is asked, and the log is amended with where it is.

**Test.** `disks_are_found_at_other_addresses` in `crates/journal/src/sim/drills.rs`, and the simulation's black-outs.

**Wrong guesses.** The simulation broke two drafts of this. One counted a disk twice, when it answered at two holders' addresses. One took any empty disk for a replacement, though it was an idle spare's and the good disk was still starting elsewhere. A stranger now stands for a holder only once the whole map has answered.

**At an upgrade**, the disks of format 1 epochs were still not sought at other addresses, and any disk that had once held the station could answer for one. Every worker is now asked which
epochs its disk has seen released, and the log is amended with their ids. `disks_that_an_earlier_version_did_not_name_are_found_at_other_addresses` shows it.
