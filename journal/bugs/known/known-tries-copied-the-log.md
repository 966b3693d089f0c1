# A slow store got a copy of the log from every worker

**How it showed.** `known/repeated_puts_swamp_the_store` failed now and then on a busy machine: 157 MB put for 96.5 saved, with only nine puts repeated.
It had been put down to bytes that were on their way. A list of all puts at the proxy showed otherwise. For about 120 MB of output after five slow seconds:

| bytes put and not saved | MB |
| --- | --- |
| whole copies of the log, from 31 workers | up to 16 |
| ballast, which each of them found short and filled | up to 15 |
| repeats that lost, and puts beside a late gatherer | about 8 to 12 |
| on their way when the script looked | up to 18 |

**Cause.** A worker that waits for the store puts an object of one byte each second, and deletes it. It deleted that as the leader deletes a checkpoint, which first
[copies the logs](../operator/operator-8-restored-live-job.md). A process's first copy is a whole one. So every worker read all of etcd and put it in the store, just
when that was slow. Each later try cost an addition and several listings.

**Fix.** A try is put under a unique name, and `Store::discard` deletes that one key. A first version used `Store::delete`, which still lists the marks and the spare keys.
A listing waits for the slowest of a store's servers.

**Test.** The script now counts the whole copies. It also stops the job before it counts the waste, since 5 s of lag could by themselves make 1.5 bytes put for each saved.
It still divides by what was saved when the job caught up, adds what may have been on its way before the spell, and has the same bounds.

It says WRONG on the build before this fix (1.52, and 31 copies), on d23b0ef and on df82f81, in one run each on a busy machine.
With the fix, 23 runs on six cores, at a load of about 100, gave 1.04 to 1.08. Two runs on more crowded cores gave 1.16 and 1.23.
Seven others, while the host kept a third to a half of the CPU and builds took most of the rest, failed the script's control before the slow spell. The build before the fix fell behind there too.

**Not changed.** The script's proxy buffers whole puts, which hides their motion, so the repeats remain. The script's CPU time has no hot spot: in 30 calm seconds the 32 workers
took 21 s, MinIO 7, the proxy 3 and etcd 2.
