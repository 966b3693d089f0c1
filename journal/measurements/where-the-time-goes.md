# Where the time goes at full size

**The question,** which one machine cannot answer, since its network costs almost nothing: with 1,200 antennas on 400 workers, do the machines compute, send, use their disks or wait?
How far is a night from the least time that they could need, and which machines are last?

**They wait, mostly for links between machines that had gone silent.** So this table shows how kahn meets a failing network, more than how fast it is on a sound one.
Every figure is of one run of f9eac2f2, with `--seed 61803`. The bytes were not checked against a reference.

## The machines

412 workers of two virtual Zen 3 cores (`--threads 2 --memory 2GiB`, TLS), 16 MinIO servers and 60 senders of four cores, and three members of etcd. Traffic goes through tunnels that use the machines' own cores.
[`fleet.keep`](../../bench/fleet/README.md) sampled each worker's threads twice a second, and `fleet.shares` divided the time.

The tunnels' own monitor listed 10 to 50 machines at a time whose links to some others were missing or silent. The set changed from run to run.
Before any job, a bare program moved 82.8 GB/s among the workers, each with 32 peers, at 6.5 ns of CPU a byte. The median machine took in 205 MB/s, and the slowest 93.

## The table

1,200 generators made 21 s of sky, unpaced, on 392 workers. It was the third of three tries, and the only one that finished.

| | measured |
| --- | --- |
| it took | **113.3 s**, or 0.19 of real time |
| the limit | **3.9 s**, so it took 29 times that. 126 GB of samples need 2,250 core-seconds at [56 MB/s a core](../../docs/performance.md#the-full-size-observation), and 820 to cross the network once. There are 784 cores. The store's 6.25 GB are not counted |
| machines that had begun (2% of their computing) | half at 5.2 s, 90% at 13.2 s, the last at 61.2 s: a tail of **48 s** |
| that had done half of their computing | 65.6, 66.6 and 75.5 s: a tail of 8.9 s |
| that had done their computing (99%) | 86.7, 87.1 and 87.8 s: a tail of 0.7 s |
| that had done their sending (99%), mostly to the store by then | 92.6, 99.7 and 110.8 s: a tail of **11.1 s** |
| single requests | a beam's put took 0.19 s for the mean sink and 0.39 s for the slowest, before the restart. `status` with `workers` took 1.4 s in the median, and 11.1 s at worst, of 26. Too few were timed for a slowest 1% |
| the cores' time up to the 90% (87.1 s) | computing 5.5%; sending 21% (kahn's sockets 2.1%, and 18.9% outside kahn, which is the kernel, the tunnels and the sampler); disks 2.6%; kahn's other threads 0.2%; withheld by the hosts 5.8%; **idle 64.8%** |
| what the processes waited for, in 25 looks | of those that waited, 59% for input, 40% for room and 0.05% for the store. Packers waited for room in 91% of looks, while beamformers waited for input in 78%. So the wait lies on the corner turn's links, between the two |
| why the last were last | **Waiting for others, and a fault.** No beam was saved for 34.8 s; the stalls of that time name workers that could not be reached. From 45 s on, 118 stalls name puts that the store did not take, and one of those restarted the whole job at 60 s. The last 25 s came after the computing. The tenth that computed longest had 10.5% of its time withheld against 5.8%, and a quarter more computing, but ended only 0.7 s later |

In its best tenths the job made 0.7 of real time.

## The two tries that did not finish

| try | what happened |
| --- | --- |
| a live night of 60 s, on 400 workers with 12 spares | **It saved no beam in 225 s,** and was cancelled. Twelve workers and one store server had silent links. 45 failures said that one worker could not reach another; four seats went to spares, and the job restarted whole three times, twice with floors that no worker delivered. Some stations released nothing from 5 s until 150 s, since a listener that may have heard them was out of reach. 0.1% of the frames were gaps; whether any listener had heard those was not checked |
| 40 s from generators, with those thirteen machines stopped and the other workers restarted | Ten other machines then had silent links. It had saved 19 s of sky when it was cancelled after 135 s. The first 34 s saved nothing, and it restarted whole twice. Idle 66%, computing 4.2% |

The table's run also had only 15 store servers, so one set of four had no server to spare.

## What follows

The machines mostly waited, so it is their coordination that has to change, and not their work. No speed work was done. These stand in the way, largest first:

1. **Every channel needs every packer,** so one silent link of about 100,000 holds the whole job. In the live night the first recovery for that came after 43 s, and only four workers were replaced, while a dozen were bad.
2. **A put that the store does not take restarts a job that has no floors.** In the table's run the beams made 2 s of sky in the 30 s around that.
3. **Saving the last output took 25 s** after the computing had ended. The machines that sent last were not traced.

My wrong guess was that stopping the thirteen machines would give a sound network. The limit of 3.9 s also takes every core as there, though the hosts withheld a quarter of them in the bare test.
The next table needs machines whose links hold, or 256 of them at most, if these tunnels are used.
