# Real machines

The scripts are in `bench/fleet`, and the figures that stand are in [performance](../../docs/performance.md). This is what
got in the way.

## Found in rehearsal

Machine time is short, so every run was first played on one busy 32-core machine, with a network namespace for each
worker, three for etcd and four for MinIO. A rehearsal with as few antennas for each worker as the real run has found the
first of these, which no run on 32 workers could.

| what happened | cause | now |
| --- | --- | --- |
| With three antennas a worker, every checkpoint wrote 10 MB an antenna: 12 GB at full size | patience ran out before the antennas had cut ([checkpoints](../decisions/checkpoints.md)) | 1.7 MB in place of 916, for 90 antennas |
| 400 workers on four MinIO servers that shared a disk saved 6 MB in 140 s, and restarted every 27 s | a slow store got more puts: four from each worker, and each of those asked of three servers | small output waits for the put before it. That alone did not rescue the rehearsal, whose servers also lacked CPU; with their own share of it, and their data in memory, it finished |
| A run of 400 rolled back after 56 s, with "cannot reach" between two healthy workers | probably one lost keepalive. The kernel counts `TCP_USER_TIMEOUT` (16 s) from the last packet heard, so a first probe at 20 s is the only one, and 56 is 20 + 20 + 16. The loss itself was not seen | probes begin at half the patience |

## Met on the machines

They were virtual machines of one Zen 5 core, all alike, so mixed instruction sets were not met. Their traffic is tunnelled on
that same core. `fleet.network`, with 102 of them sending zeros to each other, filled every core at 49 to 117 MB/s each way (median
about 73). Above 256 machines, a tunnel that has been idle for 30 s is set up afresh, which can take seconds. Every figure is from
one run, and most changes went in together, so their effects are not separated.

| run | build and settings | result |
| --- | --- | --- |
| 25 workers, 75 antennas, real time | 84e3953, balancing on | three moves, and 16 s behind after a minute |
| 100, 300 antennas, real time | the same | two moves, and about half of real time |
| 100, full size, unpaced | the same | 0.15 of real time; the workers used 10 cores and their machines 37 |
| 400, full size, real time, 60 s | with gathering; 40 one-core MinIO | 8 s behind at the end; the digest of the baseline (8dafb5f), 851c37f80fdd2a95 |
| 400, for ten minutes | the same | no lag at 40 s. Then four recoveries in 65 s, and 0.3 of real time; given up |
| 400, for ten minutes | with slower second puts too; 40 two-core MinIO; no balancing | held: median lag 0.02 s, 140 GB saved |
| 25 and 100 again | the same | held, with the digests that they had before |

**Packets, not bytes.** A machine that sent 19 MB/s and took in 10 was 45% busy, a third of it in kahn. By its packet counts that is
roughly 150 µs a packet. At 400 workers a station's packer sends 2,440 tokens of 20 KiB a second, each to another socket.
Now a lane that has more to do holds such tokens until five have gathered for one worker, or for 400 ms (7a2e414). An idle lane
holds nothing, so a job that keeps up pays no latency. The 120 station machines are still the limit: 55 to 80% busy, where those with
a correlator are at 33%. Spreading a station would add a crossing for every sample.

**The store was asked three times.** Every 10 s, 256 workers put 5.8 MB at once, and a pulse adds 1.3 GB. One-core MinIO servers
took longer than the 2.3 s after which a put goes to a second server and then a third, so their disks held about twice what had
been saved, and they fell further behind until a worker was blamed for it. Now a worker that has had a slow answer waits twice that
long (b7632ff). The first burst is still repeated. In the run that held, the disks had about 6% more than the output and its
parity. Whether one-core servers would now do was not tried.

**Placing by measured cost made things worse.** After those recoveries, `kahn why` showed an antenna's channelizer and filter on
different workers, with 1 MiB tokens between them. Firings are timed by the clock, and here that mostly measures how often the tunnel
interrupted them, while a crossing costs several times what placement assumes. That reading was not confirmed. The later runs
turned balancing off; [it was tried again](#measured-costs-mislead-on-20-machines-too) on 20.

That build had no headroom. Unpaced, 400 workers made about 0.9 of real time, and six faults 30 s apart at a pace of 0.6 left
them 98 s behind. A killed leader cost 3.7 s. Twice in seven minutes, a connection first needed in mid-run timed out and rolled the job back.

## Unlike machines, joining and draining

9bbd9cb on 25 workers of the same model, with three etcd and four two-core MinIO machines, and seed 53.

**Instruction sets.** 75 antennas for 60 s at real time saved 8c8a56378c71c0f5 with AVX-512 throughout, and again with eight workers on
AVX-512, eight on AVX2 and nine on the portable kernels. The leader took their speeds to be 0.96, 0.60 and 0.10. It gave the first the
antennas, the second about 23 correlators each and the third 6, and the lag stayed under 0.02 s.

**Joining and draining.** So that run never tried an antenna's stages on the other sets, and this one does: 240 s at real time,
begun on 12 AVX-512 workers and ended on 13 with AVX2 or portable. It saved aa7cee64978187d0, as did two workers on one machine.
The lag was 5.7 s at most.

| step | took | the job's pause |
| --- | --- | --- |
| 13 workers join | about 20 s until the move | 0.53 s |
| the leader is drained | 3.1 s | 0.64 s |
| one worker is drained | 0.14 s | 0.33 s |
| the other ten at once | 10.1 s, and one move | 0.47 s |

**Half speed.** Twelve machines ran a busy loop at a lane's priority. If it began before the workers, the leader took exactly those
twelve for 0.50. If it began after, placement could not know, which is the control. Unpaced, with balancing off, in MB/s:

| antennas, and seconds | no loops | loops unknown | loops measured |
| --- | --- | --- | --- |
| 300, 20 | | 857, 872 | 1,006, 1,059 |
| 75, 60 | 973 | 815, 754 | 774, 826 |

With 300 antennas measuring gains a fifth: the slow workers' threads were 23 to 51% busy, and had been 54 to 94%. With 75 it gains nothing,
and one fast worker was 96% busy; why was not found. `kahn why` was polled during the first run of each pair. Each size saved one digest.
With no loop anywhere, the timing at the start still took some machines for 0.71 or 0.50: one in each of three starts, and six or more in
each of three on other hosts. Whether they were slow is not known.

## Measured costs mislead on 20 machines too

Twenty workers and five spares, 75 antennas at real time for 180 s. The same five machines' workers were due to be killed, 30 s apart, but
some were spares or led. One run each, and all saved the same bytes.

| placing by | recoveries, moves | spells over 1 s behind |
| --- | --- | --- |
| declared costs (`--no-balancing`) | 3, 0 | 10, 12 and 9 s |
| measured costs at moves and recoveries: the default | 4, 1 | 17 s, 39 s over two kills, and 15 s |
| measured costs at moves only; not kept | 3, 5 | 17 s, and then the last 109 s |

The leader's log shows why. It corrected like machines' speeds to between 0.16 and 2.3, and differently each time. A firing is timed by the
clock, so it probably takes in the tunnel's work for whatever its machine sends, and a heavy share looks like a slow machine. I had
blamed the recovery, which learns from a run that was mostly idle; but a job that is catching up is busy enough to be moved, and the move learns
the same. Timing long firings by the thread's CPU clock is the next thing to try, though that would hide a real rival for the core.

## 400 workers again

9bbd9cb, with 24 spares, the same store and seed 53. It has the heir's links, merged manifests and longer dialling. These ran in this order,
on the same worker processes but for those killed. [The earlier figures](real-machines-before.md) have the faults.

| run | result |
| --- | --- |
| unpaced, 60 s | 1.99 times real time |
| twice real time, 480 s | held: median lag 0.04 s, longest 1.9 s; no recovery; 6d899442193c2d2d |
| real time, 480 s, eight faults | eight recoveries, caught up after each, and the same digest |
| unpaced, 120 s | 0.97 times real time; given up with 4 s to go |
| unpaced, with the busiest worker drained after 40 s | about 1.1 times afterwards; given up. One recovery that no fault caused |

**Twice the pace for the same CPU.** The workers used 56 cores and their machines 169, where the earlier build needed 56 and 177 for real
time. The hosts were others too, and the earlier build was not run beside it, so the gain cannot be credited to the code.

**The slowest machine sets the pace.** I had blamed credit in small pieces. But a station's machine sends hardly more segments for a second of
sky when it is behind (48,000 to 51,000) than when it keeps up (48,000). What the slow spells share is one to three machines with nothing left: 70%
busy, and another 25% withheld by the host. In the fourth run one such station used twice the CPU of the median one for the same bytes, and the
median machine idled for 60% of the time. Its timing at the start had been normal. Once it was drained, a correlator's machine was in that state
instead. So catching up ran at 1.9 times real time after the single kill, and at 1.3 after the partition.

**What a fault replays.** The lag began at 5 to 24 s, which is the age of the last checkpoint. One must wait for an integration's end, a
verdict and the store. At half the top rate, catching up takes at least as long as that age.

## The full array, with the cheaper corner turn

400 workers and 24 spares, three etcd and 32 two-core MinIO machines, seed 5, one run each. The bare program of the corner turn made at best 2.00 times real time on the
same machines.

| build | run | times real time |
| --- | --- | --- |
| bc16aa3 | unpaced, no balancing, 120 s | 1.03, and about 1.25 when steady; no rollback |
| bb8b7fd | unpaced, with balancing | 0.65, and 0.85 when steady. The leader moved processes during the cold start, and then undid the move |
| deed10b, which became a9f41e0 | unpaced, with balancing | 0.81 with two moves of 2.9 and 3.7 s; 1.05 to 1.3 when steady |
| the same | real time | sources 4 to 5 s behind, until two moves put them 26 s behind |

In the first run the workers used 71 cores and their machines 179, and the store 5.1 and 12.9, where it had used about 30. No worker held over 986 MiB. Deadlocks were
broken in 125 ms at the 99th percentile, and the detector took 0.37% of the time.

Between the second and third rows lie three faults of [gathering](../decisions/flush.md#on-400-machines), one of [slack](../decisions/slack.md#who-gets-it) and one of
[placement](../decisions/placement.md#writes-cost-too). None had shown on one machine, or on 20, where 72 antennas ran at 1.46 to 1.73 times real time. A smaller cluster has fewer peers for each
machine, so its writes are large without any help.

The limit is still the slowest machine: 72% busy, and the other 28% withheld by its host. At 1.1 times real time a machine spends about as much on kahn as it does on the bare program
at 2. A light checkpoint took 3.3 to 9.9 s here, with parts of 9 to 24 MB, so a move or a failure costs much more than on a small cluster.

### A second cluster

The same shape, and slower: the bare program made 1.70. [Another page](one-core-machines.md) has the finished runs. This
time the release (82c55b8) ran beside the new build, at 0.66 against 0.71. So packing, gathering and slack bought little here, though the store's load fell.

| guess | test | result |
| --- | --- | --- |
| A wait of 4 ms a destination lengthens the dump queues' lap too much | 1.5 ms, in a throwaway build | 38 s behind after 115 s, against 36. Wrong |
| The store is the limit, as the verdict sometimes said | its machines' load | 27% busy, and 37% at most |
| Moves help a paced job | the default, against `--no-balancing` | 114 s behind after 190 s, with three moves; the other had finished by then |

The limit was not found. No machine was full on average: the fullest had 59% busy and 19% withheld. The verdict mostly named the dump queues, which were full, and
279 of them grew for starvation, up to 76 MiB. That fits machines that take turns at being slow, with too little queue between them, but it was not shown. The
comparison with generous capacities would tell.

After each move of the paced job, its light checkpoints grew, from 22 MB a part to 80, and took up to 27 s. It stayed slow after the move was undone, so the
restart may do the harm rather than the placement. See [balancing](../decisions/balancing.md) for what was changed.

## What set the pace

Two more clusters of 400, and one of 100, found the limit that the second had hidden. A throwaway build had each shard print, once a second, its queues' positions and whom its processes waited for.
Set beside each machine's load, that named the one machine that all the others waited for at any moment. Averages over a run had shown nothing, because it was a different one every half minute.

| cause | evidence | now |
| --- | --- | --- |
| a station that had stalled once [sent each block by itself](../decisions/flush.md#a-machine-that-fell-behind-stayed-behind) | 0.54 of real time, and 1.02 with the fix | mended |
| [noisy timings](../decisions/placement.md#timings-at-the-start-were-noise) piled the search on nine machines, or gave some a fourth packer | one machine full for a whole run, at 0.8 | mended; with the fix above, 1.19 on the next cluster |
| [moves](../decisions/balancing.md#machines-that-take-turns-at-being-slow) for passing slowness | 0.74 against 1.19 | rare; each still costs 10 to 25 s |
| [too little slack](../decisions/slack.md#against-generous-capacities) in the dump queues | 1.3 against 1.6 when steady | open |
| the start: cold paths, and first touches of memory | the first tenth of a run makes 0.4 to 0.8 | open |

The bare program made 1.77 and 1.57 on these two clusters. For each multiple of real time, a station's machine with nine antennas needs about 0.45 of its core, and a correlator's 0.3. Both have about 0.08 of
standing load. Over half of the station's part is the tunnel, and the host's work for it, which shows as stolen time. So a usual station is full at twice real time, and one in ten needs a quarter more.

Deeper queues everywhere did not help by themselves: 0.76 against 1.02, in a run that one overloaded machine held up. They also made light checkpoints take 20 s.

## The whole array, live

a6e1f07, with 600 workers, 24 spares and 150 two-core senders. To fit the machine time that was left, the store had 20 machines in place of 32. That was a mistake.

- The workers were started before the store was made. Their retries kept `init` from succeeding for three minutes, until they were paused.
- Holders were changed about 1,900 times in the 20 s after the submission, presumably as cold paths opened. A source could not read its journal meanwhile. The leader took that for the store's
  failure to answer that worker, and restarted the job, which is a false cause.
- Listening then left the median machine 55% busy, the ninth tenth 70%, and one full.
- About 50 s into the sky, each store server's intake went from 5 MB/s to between 50 and 180, counted with its tunnel, and stayed there. That is several times what the job's output needs. MinIO answered
  `TooManyRequests`, and puts timed out after 30 s. Slow puts are sent again under fresh keys, so the likely cause is that repeats fed on each other; that was not confirmed. Repeats need a budget,
  such as a tenth of the puts that succeed.
- No light checkpoint finished after the first, and `status` did not answer. The run was given up after 200 s, so nothing is known of its gaps or bytes.

## A tenth of the array, live

120 antennas for 240 s, from 40 senders to 60 workers and three spares, at 439e262. One worker was killed, and later two machines were destroyed.

| | live | generators, on the 58 workers then left |
| --- | --- | --- |
| faults | a kill, and two machines destroyed | four kills, one of the leader, and a pause of 12 s |
| lost frames | 0 of 18,001,428 | |
| pauses | 0.5 and 1.2 s | 0.08 to 0.38 s, after any silence |
| times real time | 0.91 | 1.00 |
| from sample to saved beam: median, 99th percentile | 21, 45 s | 0.98, 6.7 s, and 8.8 at most |
| digest | 0ef5d49877379dd5 | the same |

So nothing was lost, but the live run never caught up. A worker that listens to antennas has no time to spare for replay, and a live run costs over twice the CPU of generators.
The whole array was not run live.

## Not solved

This list is of 9bbd9cb. The sections above say what has changed since.

- **Catching up** took 7 to 53 s, and met the aim after two faults of eight.
- **A machine that slows down later** holds up a job of 64 workers or more, which measures nothing while it runs. `kahn workers --json` showed
  the first such machine (77% busy, the next 42%), and `kahn drain` replaced it, but others had slowed too.
- **Measured costs** do harm on these machines, and are still the default below 64 workers.
- **A stuck put.** In the last run one worker's put went unanswered for so long that it was left out, which rolled the job back. Its log
  does not say why. The two long runs logged 79 and 182 stalls for puts, in bursts.
- **1,000 workers** were 940, since the store and the rest took the other machines. That was the earlier build: a kill paused them for
  3.1 s, and they then made about 0.3 of real time, where they had held 0.6.
- **`kahn rm` is slow on MinIO:** 64 s for a job that had run for two minutes. The 140 GB were deleted from the disks instead.
  It now [deletes the folder at once](../decisions/store-and-log.md#removing-a-job), which was not tried at this size.

## Live input

300 antennas for 30 s, three to each sender and pair of captures.

| spools | fault | gaps | the slowest stream |
| --- | --- | --- | --- |
| 120 | none | 0.11 s in six antennas | durable 21 s after its end: spools said that they were slow, or that their disk was behind |
| 350 | two capture machines destroyed | 0.11 s in six antennas, of other captures | durable within 3 s of its end |
| 350 | two more destroyed | none | about 4 s behind |

The gaps were there by the first or second look, and came three antennas at a time, so they are put down to a sender's two tunnels being cold. In
the last run each sender had first sent its captures a packet a second. The runs' gaps differ, so their bytes could not be compared. Nobody
checked whether a destroyed capture was the one of its pair that was committing. The pipeline behind the journal did not keep up with real time.

## The soak

The script's first version lost its fault thread to one unanswered `kahn workers`, and went on in peace for 40 minutes, in both of the
long runs. It now stops if that happens. Only the run of 58 minutes had kills throughout. By the script's rule its lasting worker
grew, from 173 MB in the second quarter to 233 in the last; the first was 212, and a worker's size depends on what it was last given, so
that is taken for noise. The run of 125 minutes, on 4945f33, found that a dead run's uncommitted output was never deleted
([stray output](../decisions/stray-output.md)); the rule missed that at the end, because most of it came early. With that mended, 3.6 MB stayed in the
run of 101 minutes, from a spell in which the machine was overloaded. What they were was not looked into.

A run of 122 minutes at 9bbd9cb then had its faults throughout. It [stayed flat](performance-before.md#soaks) by the same rule, and left at most 0.3 MB
that no record named. No run has lasted a 12-hour night.
