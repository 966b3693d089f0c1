# Where the documents disagreed

A model that had not written them listed 22 places, G1 to G22, where the documents of 36bdd967 disagreed with each other or with the outside contract.
Another settled them by reading the manual and the code. Only G21 and G22 were tried. Where the product falls short, the promise stays, and the shortfall is [a known issue](../../../docs/known-issues.md).

| | what disagreed | now |
| --- | --- | --- |
| G1 | The promises named their only exceptions, and the known issues had more | Settled. `promises.md` calls every other failure a bug, and links the list |
| G2 | A paused listener lost nothing, but was dead after 4 s | Settled by a fix. Only refused connections with no sign in the store count as death |
| G3 | A change of route or a stalled sender cost nothing, or made a gap | **Open** where antennas share no signal, and listed. With a fringe, the sky decides |
| G4 | Four servers survived losing one, but a slow one stopped all saving | **Open** and listed. `deployment.md` now links it |
| G5 | Acknowledged input survived, but not the loss of etcd | Settled by a fix. Nothing is acknowledged before the store has a copy of the log. The restores that can still be misled are listed |
| G6 | Three lost disks made a wait, or a gap | The fault model now says which: three new disks wait. The gap behind an old disk and two new ones is **open** and listed |
| G7 | A live job never restarted, or often did | Settled. The README asks for a spare, and `recovery.md` has the exceptions. Needless restarts and long replays are listed |
| G8 | Every earlier job resumed, but nights did not | Those of 36bdd967 do. **Open** for d23b0ef's nights and recordings, and listed. `formats.md` now links it, and has the right protocol |
| G9 | A drain took a second or two, or 30 s | **Open** and listed. `balancing.md` now links it |
| G10 | A job that waits for the store was `stopped`, or `falling_behind` | Settled. `watching.md` has both cases |
| G11 | Recordings had a default rate and frequency, or none | They have none, as `arrays.md` and `--help` say (`test_help_gives_no_default_that_recordings_lack`) |
| G12 | Which readers need workers, and whether `status` needs S3 | Settled. `commands.md` names `dump` and `export --input`, and `promises.md` says that `status` needs only etcd |
| G13 | A stage harmed no other job, but could end their worker | **Open** and listed. `python-stages.md` now links it |
| G14 | A shared file system was offered, but not tested | Settled. Both pages say that it is not tested |
| G15 | An eighth of headroom, the bound on `--memory`, and spilling until the disk is full | **Open** and listed, and `memory.md` now links that. Queues get only half of a disk's spare room on purpose, since samples cannot be had again |
| G16 | `out_of_memory` without a cycle, and a pause in its place | Differs on purpose, as the manual says. Processes that alone don't fit have no cycle. A job that has lost workers or memory waits for them, since a fault may cost only time |
| G17 | A silent worker was replaced after 3 s, or after 1.2 to 9 | `balancing.md` now has all three times. They differ on purpose: a spare is cheap, and a restart is not. A worker that is paused within a `Fresh` start is killed and does not rejoin, or it could clear a later run's output |
| G18 | Stated capacities were raised with no event | No promise is broken. A queue may start below its capacity when memory is short, and passes it only with a `grow` event |
| G19 | Every stalled sink had an event with its whole chain, but floods are folded and lists cut | **Open.** The manual gives both limits, which bound the log's records, and the contract has neither. No test demands more |
| G20 | Output was saved within a second, but each run starts gently | **Open.** 32 MiB took 2 s longer at a round trip of 100 ms. That was not timed again, and no test shows it |
| G21 | `feed` exited 0 once all was durable, or 1 on a finished job | `live.md` was mistaken: the same bytes again gave exit 0, and bytes past the end 2. Exit 2 for input that ends within freed bytes stays, since they cannot be compared |
| G22 | A different network was refused, unless it differed in `lockstep` | [Fixed](../changes/other-lockstep-passes-for-the-same-network.md) |
