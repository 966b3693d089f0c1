# Clients' histories under faults, at f9eac2f2

A tester (a model) ran two loads on real workers, and judged what clients sent and got back.

- **Antennas:** 20 nights, with 195 rounds of one or two faults and 206 jobs. Each machine had a network namespace and an ext4 disk that could lose power. All but one had etcd and MinIO.
  Seven used multicast, and seven two listeners. Four ran at 3.2 to 10 MS/s. A fed job ran beside each. The checker knew every frame, and which listeners were sent it.
- **General jobs:** an earlier tester's load and model, in 4 runs with 142 faults, 132 jobs and 6,152 requests. Two had three etcd members and MinIO.

The nights' faults were kills, pauses, drains, SIGTERM, cuts, links that went down, new maps, power cuts of workers, the store or both, and disks that were emptied, full, frozen or failing.

| promise | judged on | outcome |
| --- | --- | --- |
| Sinks save exactly the unbounded output, by `cat`, `cat --follow` and `export` | both | held |
| What `status` shows as saved is right, and stays | both | held |
| Acknowledged input stays | both | held |
| A frame is its antenna's or zeros, and the same for every job | nights | held |
| No frame that a surviving listener heard is lost, with multicast and two listeners too | nights | held, but for the next two rows |
| A stopped job's later samples give way to a running job's | three nights, and scripts | **broken**: [an export](export-keeps-a-stopped-job-from-giving-way.md), [unequal disks](stopped-jobs-fill-the-smaller-disks.md), [a worker without S3](one-worker-without-s3-keeps-a-stopped-job-from-giving-way.md), [an outage](stopped-jobs-leave-no-room-for-an-outage.md), [a resumed job](resumed-job-costs-a-night-its-samples.md) |
| A listener that starts without its store listens by its disk's map | nights, and a script | **broken** if [its network comes late](listeners-that-start-before-their-network.md). An empty disk has no map, which cost 2.5 s once |
| A listener is given up only just before the wait would cost newer samples | a script | **broken** [in a race](nobody-takes-over-a-stopped-job-while-a-night-waits.md) |
| Released samples survive power cuts, with up to two disks emptied | nights | held |
| `gap` events and `gap_bytes` give exactly the zeros, each once | nights | held. A stopped job's `lost` events also cover its earlier gaps, so `gap_bytes` and `lost_bytes` count those twice |
| A stop takes back nothing that was heard or acknowledged | both | held |
| A `set`, a mend and a `cancel` keep their meaning | general | held. Eight `set`s took 13 to 31 s among other faults, on busy cores |
| `finished` and `deadlocked` are right, with 23 true deadlocks | general | held. One stop was still working through tiny queues after 94 s, on busy cores |
| A job saves again within 15 s of a repair | both | held. A night of 10 MS/s stayed 13 s behind while the tester overloaded its cores, and did not when run again |
| A job saves again within 4, 6 or 10 s | one general run | held |
| A paused job has a cause; nothing panics; drained workers exit 0 | both | held |
| `feed` and `cat --follow` ride out outages | both | held |
| Resident memory stays under `--memory` | general, and six nights | held |

Not judged: a token saved within 1 s, a `stall` for each wait, clocks, backups, TLS, and a full disk under etcd.

## Leads

- `export --input` of a stopped job once exited 1 with "cannot be read from byte". By reading, `Array::read` gives nothing while a `next_hole` is pending, and the export takes that for final.
- Beside a stopped job, a listener that returns with an empty disk should act as a larger one. That needs disks of over five minutes.
- A stopped job's later samples count as kept when room is lent for spills.
