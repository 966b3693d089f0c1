# An old remeasure vouches for a later step

**Found by** a tester (a model).

**How it showed.** An antenna was remeasured while one listener was off. Later its clock stepped, and that listener started during an outage of etcd. A new job saved 5 s of the stepped clock's frames as good data. 354aa458 saves a gap.

**Promise.** A clock that steps by over 30 ms "gives a gap until it is right again, or you accept it" (`docs/promises.md`).

**Cause.** Read. The map on its disk has the statement before. So `Assembler::follow` takes the stored one for news as the listener joins, and vouches for the present spell, which began long after the operator spoke.
The others outvote its drafts, but `store_accepted` takes any one listener's word.

**Test.** `skies/old_remeasure_vouches_for_a_later_step`.

Open.
