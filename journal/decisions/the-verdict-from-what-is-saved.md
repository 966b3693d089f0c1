# The verdict comes from what is saved

**Problem.** At d23b0ef a night was `healthy` with its beams 50 s behind a slow store, with every antenna flagged, with 3.7% of its
weight, and with no room on its disks. The verdict looked at sources, queues and the RFI log, and none of those is the product.

## Lag

| option | outcome |
| --- | --- |
| unsaved bytes over the sinks' mean rate | not built. A night's first dump is all unsaved for a moment, which would read as the job's whole age |
| the age of a worker's oldest upload | not built. It leaves out the wait for the log |
| the leader notes when each sink first reported a length that the log lacks | **chosen for any job.** It needs no rate. Added to the sources' lag, it counts some time twice once the store holds the sources back |
| a view says how many bytes a second of sky makes, and the lengths in the log give the rest | **chosen for observations.** It needs no counter, and no guess at which backlogs are by design |

An overloaded night of 24 antennas was 11.9 s behind by its lengths, and 11.6 s at its sources. One that keeps up shows under 0.1 s.

Output is saved in jumps, so two readings 2 s apart can say `catching up` of a job that falls behind. The leader therefore keeps
the lengths of 14 s ago, and every viewer compares with those.

A move flashed `stopped`. My first rule called any pause of under 5 s `waiting`. Behind a swamped store, which then still rolled the job
back again and again, that was 4 of 13 readings of a night over 15 s late. So a restarting job that is late is called that.

## Weights

`journal/decisions/views.md` had passed over `weights` as too many sinks. A stage that sums them would be cheaper to read, but would add a merge over all
stations to a network whose saved bytes are frozen, and would show nothing of a stored night. So the view reads the last 96 blocks of all of
them, 29 MB at 1,200 antennas, in one walk through the chapters.

`status` then took 0.35 to 0.87 s, and 0.26 to 0.36 s of processor time, in 14 calls. That was the full network on eight workers, with etcd and MinIO
on loopback, and a development build on an overloaded machine. Its antennas stood still, and random bytes of the true size fed the `weights` sinks. So the RFI
log, the holders and a real network are not in that figure. Segments are fetched whole, so much longer integrations will cost more.

One antenna without weight is named, but is not `bad data`. The view cannot tell an operator's flag from a fault, and the seeded sky's
interference took all the weight of 4 of 24 antennas within its first minute.

## A source that trickles

Workers see only whole tokens, so the detector calls such a source quiet. Two readings of the journal could tell, but would cost every stalled `status`
2 s and miss a slower trickle. The verdict says instead how much of the token has come, which is true either way. The `stall` event keeps its words.
