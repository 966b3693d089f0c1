# Workers at each other's addresses turned released samples into zeros

Found by an independent tester (a model). Six workers restarted with every disk whole, but at other addresses.

**Cause.** An epoch knew its holders only by address, so strangers answered for them.

**Fix.** An epoch records each disk's id. If a disk is not at its address, every worker of the map is asked, and the log is amended with where it is. For epochs of format 1, a disk counts if it has anything of the station.

**Test.** `disks_are_found_at_other_addresses` in `crates/journal/src/sim/drills.rs`, and the simulation's black-outs.

**Wrong guesses.** The simulation broke two drafts of this. One counted a disk twice, when it answered at two holders' addresses. One took any empty disk for a replacement, though it was an idle spare's and the good disk was still starting elsewhere. A stranger now stands for a holder only once the whole map has answered.
