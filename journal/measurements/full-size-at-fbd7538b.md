# Where the time goes at fbd7538b, on links that hold

[The table before this](where-the-time-goes.md) mostly showed a failing network. This one is of at most 256 machines, whose links held.
Each figure is of one run, on virtual Zen 4 machines of four cores, whose hosts are shared and whose network is tunnelled on their own cores.

**The workers mostly waited.** kahn swamped its own store, and the slowest machines of the moment probably held up the rest. A live night did not keep up.

There were 400 workers, two to a machine, with `--threads 2 --memory 2GiB --disk-size 11GB`, TLS, and a domain for each eight machines.
Cluster A had 16 spares, 12 MinIO servers, 32 senders and balancing. Cluster B had 4 spares, 16 servers and no balancing.

| | A, generators | B, generators | A, live |
| --- | --- | --- | --- |
| seconds of sky | 61, unpaced | 41, unpaced | 61 |
| it took | **50.2 s** | **66.0 s** | **It did not finish:** 25 s of sky were judged after 98 s |
| the workers' limit; the store's | 12; 18 s | 8.5; 12 s | 61 s, with under 1 s of lag |
| begun: half, 90%, last worker | 4.4, 5.1, 6.1 s | 3.8, 4.3, 6.8 s | |
| half computed | 23.2, 24.2, 27.4 s | 32.7, 34.1, 39.8 s | |
| computed | 41.4, 42.2, 42.7 s | 56.1, 56.8, 57.6 s | |
| sent, by then to the store | 42.1, 44.2, 48.1 s | 57.2, 59.9, 63.7 s | |
| up to the 90%: computing | 11% | 6% | 1.5% of the first 60 s |
| sending, with the kernel and the tunnel | 16% | 11% | 29% |
| disks | 0.1% | not counted | 8% |
| withheld by the hosts | 12% | 11% | 19% |
| idle | **61%** | **72%** | **43%** |
| why the last were last | Each needs all, so all end together. Saving took the last 8 s | the same | Holders waited behind narrow links, and changed 2,015 times |
| a plain put of 256 kB: median; slowest 1% | 0.09; 3.2 s, of 240 | | |
| `status` with `workers` | 0.5 to 6.4 s | | no answer in the last 80 s |

The workers' limit is the stages' core-seconds on the 600 cores or so that the hosts gave, plus the corner turn at the 49 GB/s that a bare program moved on B.
The store's is the output at 0.9 GB/s, the rate of its best three seconds on A. The larger counts, so the runs took **2.8 and 5.4 times the limit.**

## The slow machines

At any time the hosts withheld over half of the cores of 10 to 20 machines in 202. The median spell lasted 2 s, but spells of over 10 s made half of the slow time.
Such a machine still shows idle time, so balancing, which looks for a worker that is 90% busy, moved nothing in five runs.

These runs were on B, with 41 s of sky. Slack was a prototype with deeper queues, in which beams went before the correlator.

| machines | build | unpaced | paced: median lag |
| --- | --- | --- | --- |
| all | fbd7538b | 66.0 s | 19 s, and rising. The first beam took 3.7 s |
| all | slack | 65.4 s | 24 s, of which the store made up to 18 |
| without the slowest 40 | fbd7538b | 50.5 s | 7.1 s, and rising |
| without the slowest 40 | slack | 50.8 s | 4.5 s, and 1.7 at the end |

So a fifth fewer machines were 1.3 times as fast, and slack alone gained no pace, though on one machine it had cut a lag of 18 s to 1.3.
With `--seed 70208`, each of these runs that saved everything has the digest 0eee362393fd81aa.

On A, a job whose visibilities and dumps were discarded saved 0.9 GB, and sent the store about 14.

## The question for the next cluster

One machine has neither hosts that withhold cores nor a store that can be swamped by 400 clients. So:

1. With the storms stopped, slack given and streams that resume, how does the whole array compare with fbd7538b on the same machines, unpaced and paced?
2. Whom does the job then wait for, by its own account, and are those the machines whose hosts withhold their cores?

That needs B's shape: 202 machines for workers, 16 for MinIO, three for etcd and a client.
