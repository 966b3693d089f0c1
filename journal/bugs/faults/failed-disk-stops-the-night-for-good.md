# A failed disk's drafts stop the night, and `give-up` does not help

Found by a tester (a model).

**How it showed.** Two of four workers are down for a few seconds, so the other two listeners keep what they hear. One misses a packet. The other's disk then gives I/O errors, and its worker stays up.
Three sound disks return, but nothing of the antenna is released again. The job is `running` with no `cause`, and its stall says that the source "has sent no whole token". `give-up` exits 0, and changes nothing.
It also showed with the failed disk as the owner, after its other holders had been paused for 4 s. A job that stands still frees no samples, so the other disks fill.

**Promise.** "If a worker or a disk is gone for good, run `kahn give-up JOB`. The job goes on with what the other workers have" (`docs/live.md`). A job saves again within 15 s of the repair (`docs/promises.md`).

**Cause** (read). `Holder::load` forgets a version whose checksum is wrong, but not one whose read fails. So the holder goes on listing that draft, and answers each `Fetch` with `Missing`.
`Owner::decide` gives up at the first `Missing`, even if another listener has the same bytes. The round ends as `Open`, which has no cause, no deadline and no suspect, and is tried again every 0.1 s.
The last 12 blocks are in memory, so it takes a backlog of over 1.2 s. By reading, one unreadable sector under a draft does the same.

**Fix.** `decide` goes on to the other drafts. A listener that cannot give frames which only it has is named and awaited, until `give-up` or the holders' deadline. It costs half a second, and not a tenth, when a draft turns out to be damaged.

**Test.** `faults/failed_disk_stops_the_night_for_good`.
