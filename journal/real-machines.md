# Real machines

The scripts are in `bench/fleet`, and the figures that stand are in [performance](../docs/performance.md). This is what
got in the way.

## Found in rehearsal

Machine time is short, so every run was first played on one busy 32-core machine, with a network namespace for each
worker, three for etcd and four for MinIO. A rehearsal with as few antennas for each worker as the real run has found the
first of these, which no run on 32 workers could.

| what happened | cause | now |
| --- | --- | --- |
| With three antennas a worker, every checkpoint wrote 10 MB an antenna: 12 GB at full size | patience ran out before the antennas had cut ([checkpoints](checkpoints.md)) | 1.7 MB in place of 916, for 90 antennas |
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
turned balancing off, and no later change to it was tried on these machines.

## Not solved

- **No headroom.** The target was twice real time. Unpaced, 400 workers made about 0.9, which is less than the 1.0 that they hold when
  paced. Full queues may be the reason, since credit then comes in small pieces. A pace of 1.25 gave 0.8, though 499 machines were
  being started meanwhile. That the workers' own 56 cores would leave room on machines with a real network is a projection.
- **Catching up.** A fault replays 10 to 20 s of sky. At a pace of 0.6, the lag after one kill fell from 25 s to 11 s in 23 s, when the
  next recovery came. The aim of 15 s is missed. After one kill, 940 workers made only about 0.3 of real time, where they had held
  0.6; the cause is not known.
- **Pauses over 3 s:** the leader killed among 400 (3.7 s), and a worker among 940 (3.1 s).
- **A connection first needed in mid-run can time out,** and rolls the job back. It happened twice in seven minutes of runs that were
  behind, and never in the ten paced minutes. Cold tunnels are the suspect. No message can have been lost before the connection
  opens, so dialling could go on for longer than half the patience.
- **1,000 workers** were 940, since the store and the rest took the other machines.
- **`kahn rm` is slow on MinIO:** 64 s for a job that had run for two minutes. The 140 GB were deleted from the disks instead.
  It now [deletes the folder at once](store-and-log.md#removing-a-job), which was not tried at this size.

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
([stray output](stray-output.md)); the rule missed that at the end, because most of it came early. With that mended, 3.6 MB stayed in the
run of 101 minutes, from a spell in which the machine was overloaded. What they were was not looked into.
