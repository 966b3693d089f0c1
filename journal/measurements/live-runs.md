# Live runs in detail

These are the single runs that [Performance](../../docs/performance.md#separate-machines) sums up. That page describes the machines and the flags.
[Another entry](why-the-night-fell-behind.md) has the causes of the lag.

## The full array

1,200 antennas sent 6 GB/s for 50 s to 400 workers. Rows with the same hosts ran by turns on the same machines.

| hosts | build | the night | sample to saved beam | workers' cores | gaps |
| --- | --- | --- | --- | --- | --- |
| Zen 5 | d23b0ef | | median 5.8 s; slowest 1%, 16.2 s, after a restart | 87 | 0.18% |
| | c41b78b0 | eight slow workers replaced | median 11.1 s, and rising; slowest 1%, 14.5 s | 90 | 0.03% |
| | both | a slow store server | nothing saved for 40 s or more | | |
| Zen 3, with 0.1% of packets lost | d23b0ef | | 31 s behind after 50 s | 99 | 0.70% |
| | 3c323f0f | | 34 s behind | 100 | 0.25% |
| | 3c323f0f | `--no-balancing` | 30 s behind | 115 | 0.92% |
| | 3c323f0f | a slow store server | 26 s behind; saving went on | 118 | 0.88% |

- The hosts withheld about 80 cores from the workers, and over half of some machines' time. The slowest machines set the pace, while most were half idle. The slow server kept a quarter of its cores.
- On calmer hosts of Zen 5, the earlier 1edd21fb kept up for 60 s, with a median of 3.9 s and 8.0 s for the slowest 1%. d23b0ef had 3.0 and 4.8 s there.
- Most gaps were at senders whose machines dropped packets. 3c323f0f also [refused most frames](../../docs/known-issues.md) of up to six such antennas.

## Ten minutes on 100 workers

3c323f0f ran 300 antennas for 600 s.
Besides the faults below, 19 slow workers were replaced. No worker passed 1,160 MiB.

| second | fault | the worst lag that followed |
| --- | --- | --- |
| 70 | a worker is killed | 2.6 s |
| 130 | one freezes for 15 s | 5.7 s |
| 190 | the leader is killed | 26 s, as the next gave one share to four slow machines in turn |
| 251 | two machines are destroyed at once, before it has caught up | 58 s. The job restarted whole |
| 330 | a worker falls to a quarter of its speed | 63 s |
| 400 | a store server is down for about 15 s | the lag kept falling, and was as usual at 438 s |
| 470 to 480 | three workers are drained | 6.8 s |

## Faults in a live night on one machine

```sh
SENDERS=2 SPARES=10 GAP=13 MEMORY=1GiB DISK_SIZE=1500MB \
    bench/fleet/rehearse.sh REPORT 100 kill,freeze,two,leader,kill,drain --antennas 18 --seconds 95
```

A build with `opt-level = 2` ran this once, on 24 busy cores of a Zen 5, with etcd, MinIO and disks in memory. The workers were nearly idle, so it shows the waits, and not the time to catch up.
The usual lag was 0.49 s. A kill or a drain added up to 0.3 s, a freeze 1.8 s, and the loss of two workers at once 2.4 s. None restarted the job.
In two runs on a busier machine, where MinIO shared the workers' file system, the store stalled after a fault, and beams were 9 and 12 s late.
