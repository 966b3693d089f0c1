# The array on machines of one core

These runs came before [the live run on two-core machines](../../docs/performance.md#the-full-array), which replaced them in the manual.

[`bench/fleet`](../../bench/fleet/README.md), with `--seed 5` and one run each. Every worker has a virtual machine with one core of a Zen 5 EPYC, and runs
with `--memory 2GiB` and TLS. These machines' traffic goes through tunnels on that same core, which take about twice as much CPU as kahn does. Their speed
varies by a factor of two, between machines and over time.

## The full array

400 workers and 24 spares saved 230 MB for each second of sky to 32 two-core MinIO machines, with the log on three etcd. **kahn keeps up with the sky
here only while no machine is much slower than the rest.** The bare program only moves the corner turn's bytes, and made 1.57 times real time on the same machines.
The runs are in the order that they were made, on one cluster. In the last three, one of its machines had half of the usual speed. 1562643 and 4b89d8d were measured just before their last rebase.

| build | run | seconds of sky | times real time |
| --- | --- | --- | --- |
| 4b89d8d | unpaced, `--no-balancing` | 240 | 1.19, and about 1.3 after the start |
| 4b89d8d | the same, with generous capacities and no detection | 120 | 1.39, and about 1.6 after the start |
| 4b89d8d | real time, `--no-balancing`, with three faults | 240 | held |
| 1562643 | unpaced | 240 | 1.07, with one move that cost about 25 s |
| 1562643 | unpaced, `--no-balancing` | 120 | 0.74 |
| 1562643 | real time, with one more machine slowed to a quarter | 150, and given up | 29 s behind at worst, and catching up after a move |

The floors are 1.3 times real time, 0.8 of the bare program, 95% of the speed with generous capacities, and the usual lag within 60 s of a machine's slowing.
All are **missed**. Before its first fault, the paced run saved beams a median of 2.7 s after their last sample, against a floor of 3 s. Finished runs of one length saved the
same bytes. None rolled back, except for a move or a failed machine.

| fault in the paced run | all running again, once it is noticed | furthest behind the usual lag | within 1.5 s of it after | target |
| --- | --- | --- | --- | --- |
| a worker killed | 0.9 s | 6.8 s | 38 s | 3.5 s and 10 s: **missed** |
| the leader killed, a spare | no rollback | 2.5 s | 16 s | the same: **missed** |
| a worker frozen | 1.2 s | 14.5 s | over 86 s | 6.5 s and 20 s: **missed** |

At 1.3 times real time the workers used 71 cores, their machines 179, and the store's machines 14. No worker held over 910 MiB. The median machine was 47% busy, and
the fullest 87%, counting what its host withheld. The [journal](real-machines.md#what-set-the-pace) has the limits.

## Live input

| antennas | workers, and spares | store | result |
| --- | --- | --- | --- |
| 120, for 200 s | 60 and 3 | four two-core MinIO | No gap in 15 million frames. For 120 s, beams were saved 1.1 s after their last sample, with the median machine half busy. Then a host withheld three quarters of one machine, and the night fell 70 s behind |
| 1,200 | 600 and 24 | twenty two-core MinIO | **Failed.** The median machine was 55% busy, but the store was swamped after 50 s, and the run was given up after 200 s |

The first is of 94f373a and the second of a6e1f07. A spare now takes over from such a starved listener, which has only been tried on one machine. At 439e262, 120 antennas lost none of 18 million
frames through a kill and two destroyed machines, and saved the generators' bytes.
