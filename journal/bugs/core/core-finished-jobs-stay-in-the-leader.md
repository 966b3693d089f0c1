# Finished jobs stayed in the leader's memory, uncounted (partly fixed)

**Found by:** a tester (a model), at 36bdd967.

**How it showed:** Each finished job took about 15 kB. After 1,600, a backlog of 28 MiB took a worker of 64 MiB to 65, in one run.

**Cause:** The ledger has every job until it is removed, and no budget paid for it. A closed chapter also left its vectors' capacity behind.

**Fix:** The leader pays 16 KiB from its worker's budget for each job beyond the first 64, and placement counts that. A closed chapter gives its memory back.

**Test:** `many_jobs_are_paid_for_as_there_is_room_and_until_they_are_removed`.

**Cost:** Old jobs take room from backlogs on the leader's worker: 1,600 take 24 MiB. With about 2,900, a leader of 64 MiB starts no more, and says to remove some.

**Left:** The ledger still grows with each job. Keeping stopped jobs as JSON would only halve that, since a snapshot needs it again (reckoned). They would have to leave the ledger, which every client reads them from.
