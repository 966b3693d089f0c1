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
