# The journal

Why kahn is as it is. A decision gives the problem, the options that lost and the wrong guesses. Each entry describes the code of its own day;
the [manual](../README.md) describes the present. A new decision or measurement needs a line here, which `tests/docs` checks.

## Decisions

### Processes and networks

- [The process API](decisions/process-api.md): a blocked `read` runs again from its start, so that a blocked process can be saved.
- [The network file](decisions/network-files.md): a network's identity is its canonical JSON, and templates are only ranges and arithmetic.
- [Shards](decisions/shard.md): each part owns its fields, and a kind's code never runs under its lane's lock.
- [Light stages](decisions/light-stages.md): a token is a tag and one word, which makes all light stages quick.
- [The relay](decisions/relay.md): a long token passes a line of in-place stages with no queue between them.
- [Mistakes in users' stages](decisions/users-mistakes.md): code is known by its executable's checksum, and states are tried on the first real tokens.

### Queues, deadlocks and memory

- [Credit](decisions/credit.md): a reader issues credit for each channel, so a full queue never blocks a connection.
- [The detector](decisions/detector.md): only a process at which a cycle could turn starts a search, with a message of fixed size.
- [Growth](decisions/growth-policy.md): the smallest branch grows fourfold, in the queue where a byte buys most.
- [Loans](decisions/loans.md): like branches that can be written again get their slack at once, and a retry takes it back.
- [Starvation](decisions/starvation.md): behind a reader that may be only slow, each growth waits the full time.
- [Slack](decisions/slack.md): a queue on a cycle widens if it is full while its reader waits for another input.
- [Room for late workers](decisions/room-for-late-workers.md): a kind may wait, and an exchange starts with 7 s, as far as floors can keep that.
- [Capacity before a user's sink](decisions/stated-capacity-before-a-users-sink.md): a stated one holds, at a cost in rate. Replaces [the intake](bugs/regression/regression-own-sink-is-slow.md).
- [A worker's cap](decisions/memory.md): memory is reserved, and a needed growth may overdraw by what is measured unused.
- [Heaps](decisions/heaps.md): a stage's allocations are counted, and believed only as far as resident memory agrees.
- [Spilling](decisions/spilling.md): a backlog that doesn't fit is spread over workers, or goes to disk as a hole in its queue.

### Placement and the network

- [Placement](decisions/placement.md): cluster by traffic, and give every worker an equal share of every stage.
- [Balancing](decisions/balancing.md): a move is a restart from a checkpoint, placed by measured costs.
- [Planning beside the leader's thread](decisions/planning-beside-the-leader.md): a large plan holds up no heartbeat and no other job.
- [Draining](decisions/draining.md): a drain is a move that leaves one worker out.
- [Transport](decisions/transport.md): TLS between machines, and plain TCP after a challenge within one.
- [Peers' sockets](decisions/peer-connections.md): a lane writes for itself, and a task only when the socket is full.
- [Resumable streams](decisions/resumable-streams.md): each record names its offset, so either end may change the path at any time.
- [Relays by default](decisions/relays.md): one is tried only if a witness hears the target while that ignores a direct dial.
- [When messages leave](decisions/flush.md): each channel learns whether waiting brings more of its tokens.
- [Taking out the runtime's own waits](decisions/own-waits.md): a pace of its own for small output, and holes that don't wait as silences do. Sending at once from idle shards **lost** at full size.
- [The corner turn's windows](decisions/corner-turn-windows.md): why they stayed at 21 blocks, and what floors cost at full size. **Replaced** by [room for late workers](decisions/room-for-late-workers.md).
- [Rounds](decisions/rounds.md): like writers end their waits at the same tokens, so a reader of all waits once.
- [Scatterers](decisions/scatterers.md): a process with many outputs waited for more input. **Replaced** by [the flush rule](decisions/flush.md).

### Checkpoints and recovery

- [Checkpoints](decisions/checkpoints.md): they hold no input back, and wait for a backlog to drain before they write it.
- [Quick restarts](decisions/quick-restarts.md): what a job waits for when all its workers die just after an outage of the store.
- [Light checkpoints](decisions/light-checkpoints.md): a second series, outside the store, shortens the replay after a failure.
- [Failure domains](decisions/failure-domains.md): one measure of shared risk, for listeners, keepers and the standby.
- [A status without S3](decisions/status-without-s3.md): clients keep the descriptor, sealed.
- [Keepers, and restarts from floors](decisions/keepers.md)
- [Kept tokens](decisions/kept-tokens.md): a writer keeps each message until its reader releases it, and a close releases nothing.
- [Floors](decisions/floors.md): each shard picks the newest snapshots that owe their readers little, with no markers.
- [Large states](decisions/large-states.md): another thread serializes them, and they are cut into chunks by content.
- [Recovery](decisions/recovery.md): a broken connection ends the run, and the whole job rolls back.
- [The leader](decisions/leader.md): workers keep what they were told, so runs outlive a leader.
- [The leader's parts](decisions/leaders-parts.md): one frontier, one planner, and causes that code need not read.
- [Lives](decisions/lives.md): a spare takes one seat, and the leader briefs all workers as a new leader would.
- [What a life waited for on real workers](decisions/lives-on-real-workers.md): readers, holders and gatherers.
- [Stragglers](decisions/stragglers.md): a drained, slow or silent worker loses only its seat.
- [Whom to relieve](decisions/whom-to-relieve.md): late seats go to quick hosts, a few a second, and unpaced jobs wake their floors for that.
- [Guests](decisions/guests.md): a worker holds several seats, many move at once, and a checkpoint has snapshots of both lives.
- [A copy of a late seat](decisions/a-copy-of-a-late-seat.md): it takes over once it is level. A life that is not in the log only reads.
- [Spares after a new leader](decisions/spares-after-a-new-leader.md): the log keeps who has lost a seat, and they are chosen last.
- [Sinks that fail alone](decisions/sinks-that-fail-alone.md): after its first error, a sink's tokens leave their queue only once it has synced them.
- [Retries](decisions/retries.md): one type each for timeouts, pauses and suspects, none of which reads a clock.
- [Rescues and waits](decisions/waits-for-a-rescue-and-the-store.md): the checkpoint before a failure goes on while it makes progress, and a live job outwaits its store.
- [Floors and endings](decisions/floors-and-endings.md): a floor holds an ending only after a checkpoint.
- [Room for a replay](decisions/room-for-a-replay.md): a replay follows its waits to the queue that holds it up, which widens.

### Stopping and changing a job

- [Stopping](decisions/stop.md): sources end at logged positions that nothing saved has passed.
- [A stop drops live input only on the user's word](decisions/stop-drops-input-only-on-the-users-word.md), and never because time has passed.
- [Settings](decisions/settings.md): a change is a record in the log, placed by a count of tokens on one input.
- [Mending](decisions/mending.md): the same job gets a new network, from a checkpoint at which old and new tokens cannot mix.
- [Endings](decisions/endings-count-with-a-checkpoint.md): behind a fork, a sink's end counts only with a checkpoint.
- [Other parts](decisions/parts-need-the-users-word.md): a mend that deals a stream otherwise needs `--afresh` or `--keep-state`.
- [`run --mend`](decisions/run-starts-workers-for-a-mend.md): it starts its workers once the mend asks for a replay.
- [Old kinds](decisions/no-stand-ins-for-old-kinds.md): a job whose kinds have changed pauses. Replaces [the stand-ins](bugs/known/known-78-night-after-an-upgrade.md).
- [Sinks need the user's word](decisions/sinks-need-the-users-word.md): a mend starts a user's sink from nothing only with `--clear`.

### The store and the log

- [The log](decisions/store-and-log.md): an append creates a numbered record if it is absent, and trimming lets no paused writer in.
- [Calls to the store](decisions/store-calls.md): output is gathered into few large puts, and a late put is overtaken under another key. **Partly replaced** by the next.
- [The pace of puts](decisions/puts-follow-the-stores-progress.md): they go through a window, oldest first, and are repeated only once their bytes have stopped.
- [Urgent output first](decisions/urgent-output-first.md): gatherers are chosen and overtaken, large tokens have their own lane, and repeats avoid a frozen server.
- [Storms](decisions/store-storms.md): tries, flushes and large puts have budgets for the cluster, so a slow store is offered no more.
- [When a put counts](decisions/put-then-mark-then-object.md): after the newest mark has been seen, and then the object.
- [Held up by the store](decisions/held-up-by-the-store.md): every request gets an answer, so a long one is the store's doing.
- [Calls to etcd](decisions/asking-etcd-only-for-news.md): lasting watches and one login for each process take the place of polling.
- [A store's identity](decisions/store-identity.md): it covers the objects, the log and their place. **Partly replaced** by the next.
- [A restore in doubt](decisions/a-restore-in-doubt-asks.md): it goes back only on proof, and asks if failed deletes could have left the same signs.
- [Who a store is](decisions/only-init-says-who-a-store-is.md): only `kahn init` says, and never the first writer or a matching path.
- [Confirming](decisions/what-was-not-checked-is-not-confirmed.md): no command says "done" of what it could not check.
- [Small sinks](decisions/small-sinks-in-the-log.md): the log has the shortest segments of output too, so reading them takes no call for each.
- [Stray output](decisions/stray-output.md): objects are filed by checkpoint, so two listings find those that a crash left.
- [Freeing](decisions/freeing.md): a `tail` has objects of its own, and an export frees all sinks at once. **Amended** for nights by [what later products need](decisions/freeing-and-stated-positions.md).
- [Deletions](decisions/deletions.md): kahn deletes only what is provably its own and can be had again, or what it was asked to.
- [What `rm` costs](decisions/what-rm-costs.md): nearly all is MinIO's time for each key, so only fewer objects would make it quicker.

### Clients, files and Python

- [Clients](decisions/client.md): they read the log, so they work with no worker up.
- [Distant clients](decisions/distant-clients.md): a client that keeps losing the race to append gets a turn.
- [Holding a feeder back](decisions/holding-a-feeder-back.md): a source keeps at most twice what is free, unless the job waits for it.
- [`feed`](decisions/feed-command.md): it can run its producer, since a pipe cannot tell a crash from an end.
- [Awkward surroundings](decisions/operating-commands.md): commands survive interruptions, full disks and a broken standard error.
- [Starting a cluster](decisions/starting-a-cluster.md): files that sites edit, tested under real Slurm and systemd.
- [Input files](decisions/inputs-are-checked-whole.md): they are checked whole, and their times trusted only on listed file systems.
- [Output outside the store](decisions/output-outside-is-recorded.md): it is recorded, and never inferred.
- [`replace = true`](decisions/replace-pins-its-file.md): it deletes only the file that the submitter saw.
- [The Python package](decisions/python.md): it drives the binary, with no native extension.
- [Stages in Python](decisions/python-stages.md): they run in one child for each job and thread.
- [Python in batches](decisions/python-batches.md): one exchange does all the firings that are ready.
- [Python reaches out](decisions/python-reaches-out.md): stages grow, have settings and write to other systems by the means that Rust's have.
- [Python restores](decisions/python-restores-share-or-fail.md): what was shared is shared again, or the job fails and names it.
- [Arrays outside a Python state](decisions/python-arrays-are-tried-on-real-tokens.md): tried only on the tokens that follow a save.
- [A script's sets](decisions/script-sets.md): a stage gets them in the script's order. **Amended** by the next.
- [Sets and NaNs in a mend](decisions/script-sets-tried-from-outside.md): a set's copies share one order, and a lone float is no exception.

### Live input

- [The journal of live input](decisions/live-journal.md): each writer commits to a log of its own. For antennas, **replaced** by the next.
- [Holders](decisions/holders.md): each antenna sends to three workers, which write what they hear.
- [Holders settle](decisions/holders-settle.md): a machine doubts its own link first, and a slow listener costs one wait for many blocks.
- [Live nights](decisions/live-nights.md): a map deals antennas to the least busy machines, and placement follows it.
- [The antennas' clock](decisions/antennas-clock.md): a jump is believed once it has lasted as long as it is wide. For a single station, **replaced** by the next.
- [Clocks and routes](decisions/clocks-and-routes.md): after a break in its timestamps, a station is believed only at a delay that it has had.
- [Judging bursts](decisions/judging-bursts.md): the frames after a break are accepted or doubted together, by their quickest.
- [Holding late frames](decisions/holding-late-frames.md): a late frame waits until its clock is known not to have stepped back.
- [Judging a backlog](decisions/judging-a-backlog-by-its-end.md): frames after a break wait until their sender has caught up.
- [Steps show against a steady delay](decisions/steps-show-against-a-steady-delay.md): starved senders, slowed routes, and steps back during a recovery.
- [A capture's routes](decisions/a-capture-records-its-routes.md): their delays are in the job's catalog, so a doubt outlasts a restart.
- [Events about lost input](decisions/lost-and-gap-events.md): `gap` is what never came, and `lost` what is no longer held. Replaces [withheld gaps](bugs/holders/holders-given-up-gap-in-saved-samples.md).
- [Waiting for a listener](decisions/waiting-for-a-listener.md): a gap waits only for one that may have the frame, and only until the disks are about to fill.
- [Full disks](decisions/full-disks.md): only what fits is sealed, and the rest waits while any listener keeps new samples.
- [Side jobs](decisions/side-jobs.md): a job keeps only its own range, and an expendable one loses it before the night loses any.
- [What is undecided is on a disk](decisions/undecided-frames-are-on-a-disk.md): waiting frames are written, doubted ones stay until `rm`, and a new job reads accepted ones.
- [An audit finds hidden clocks](decisions/an-audit-finds-hidden-clocks.md): an antenna with no fringe is searched for one at another time.
- [The sky judges clocks](decisions/the-sky-judges-clocks.md): after a break, a fringe decides whether frames are kept.
- [Stopped jobs](decisions/stopped-jobs.md): their later samples give way to a running job's.

### The observation

- [Its network](decisions/observation-graph.md): it is cut so that few large tokens are copied, and few small ones cross between workers.
- [Where the CPU goes](measurements/cpu.md): larger packets and loans gave a twentieth on a Zen 3, and what else was tried.
- [Packets](decisions/packet-size.md): three to nine inputs, by the size of the array.
- [The array file](decisions/array-file.md): it is read once into parameters, and stages only turn directions about the pole.
- [Channelized packets](decisions/channelized-packets.md): spectra become one stream for each input before the journal sees them, so its rules are the same.
- [The band](decisions/band.md): it is a parameter of every stage, which recordings supply.
- [Real arrays](decisions/real-arrays.md): a block is always 1,024 spectra, and two polarisations are twice the antennas.
- [The per-antenna kernels](decisions/channelizer-kernel.md): 16-bit fixed point, with the same bits on three instruction sets.
- [The correlator's kernel](decisions/correlator-kernel.md): it gains by needing fewer multiplications, more than by tuning.
- [The gain solver](decisions/gain-solver.md): rescaled rounds of least squares. Its flagging is **partly replaced** by the next.
- [Flagging gains](decisions/gains-are-flagged-at-a-fixed-tolerance.md): the tolerance is fixed, and each integration's measured bounds are saved.
- [Diffuse emission](decisions/diffuse-emission.md): each integration's residuals weigh its baselines. A fixed cut fails compact arrays.
- [Setting gains and masks](decisions/gains-are-set-in-the-solvers.md): set gains go round the calibration loop, as solved ones do.
- [The pulse search](decisions/pulse-search.md): its trials spread as the sweep grows, and a verifier measures each candidate.
- [Doubtful pulses](decisions/doubtful-pulses.md): a pulse must also show within its blocks to be confirmed. It is dumped either way.
- [Steps in a beam](decisions/a-baseline-stops-at-steps.md): a baseline takes its level only from between them, so lost frames hide no bright pulse.
- [Small steps](decisions/steps-are-subtracted.md) are measured in the beam and subtracted, so they hide no faint pulse. The antennas' weights cannot predict them.
- [Recordings](decisions/recordings.md): a restore reads the same samples. Its cursor in a VDIF file is **replaced** by [an index](decisions/vdif-timestamps.md).
- [Damaged VDIF](decisions/damaged-recordings.md): frames that skipped slots were judged by looking ahead. **Replaced** by the next.
- [VDIF timestamps](decisions/vdif-timestamps.md): a frame plays at its timestamp, or the file is refused.
- [What later products need](decisions/freeing-and-stated-positions.md): freeing stops at a whole integration, positions come back as stated, and a band may begin at 0 Hz.
- [Products as they come](decisions/products-as-they-come.md): a span is a folder, and is freed only while that folder is there.
- [Alerts](decisions/alerts.md): an id is the night's start and the candidate's number, so the reader keeps the only state.
- [Listening without the store](decisions/listening-without-the-store.md): each disk has a copy of the map.
- [Dumps](decisions/dumps.md): a dump on request is a client that the holders take no notice of.
- [A night keeps its rules](decisions/nights-keep-their-rules.md): what a later release has learnt is left out of its network.
- [Fluxes before blame](decisions/fluxes-are-fitted-before-antennas-are-blamed.md): a spoilt fit is tried with other fluxes of the listed sources.
- [Given gains](decisions/given-gains.md): they are taken out as cables are, and the solvers find what is left.
- [Sizing beforehand](decisions/sizing-beforehand.md): a plan is the leader's own placement of the declared graph, and a few fitted constants.
- [The seeded sky](decisions/the-seeded-sky-is-frozen.md): its saved bytes are frozen, for all speed work to be compared with.

### Watching

- [Lag by hop](decisions/lag-by-hop.md): a token's index gives its sample's time, so no token carries a stamp.
- [What a job waits for](decisions/what-a-job-waits-for.md): shards note their waits at common moments, and the leader walks back through them.
- [Counters](decisions/watching.md): shards sum them by stage, and the leader adds them up only when asked.
- [Views](decisions/views.md): the server reads the ends of sinks, so the science on the page costs workers nothing.
- [One verdict](decisions/verdict.md): the page and `status` call one function. What it judges by is **replaced** by the next.
- [The verdict's evidence](decisions/the-verdict-from-what-is-saved.md): the lag and the weight of what is saved.

### Testing

- [The simulator](decisions/simulator.md): state machines do no I/O, so one thread can run a cluster under a seed.
- [Judging floors](decisions/judging-floors.md): deadlocks across lives, and planting wrong rules
- [The history check](decisions/history-check.md): record what real clients see under faults, and judge it afterwards.
- [One machine as a cluster](decisions/one-machine-as-a-cluster.md): the real runtime, with its CPU time charged to machines of recorded speeds.
- [The NumPy model](decisions/numpy-model.md): an exact model finds small mistakes, and one in floating point checks the formula.
- [The manual](decisions/manual.md): it keeps what a user acts on, and the modules keep the rules by which kahn decides.
- [One harness](decisions/one-harness-for-scripts.md): the bugs' scripts share one implementation, with a thin subclass in each folder.
- [CI's schedule](decisions/ci-schedule.md): groups run side by side, with temporary files in memory.

## Measurements

[Performance](../docs/performance.md) has the present figures.

- [Where the time goes with slack](measurements/full-size-with-slack.md): 6c56fcaa by turns with fbd7538b, on 400 workers.
- [Where the time goes at fbd7538b](measurements/full-size-at-fbd7538b.md): 400 workers wait for a swamped store and for slow machines.
- [The check after the last fixes](measurements/last-check.md): histories, upgrades, scripts and seeds at bb63ceee.
- [The baseline](measurements/baseline.md): the full observation at 8dafb5f.
- [One machine, up to 82c55b8](measurements/performance-before.md): the observation, soaks, and the runtime's own cost.
- [The benchmarks' whole tables](measurements/comparisons.md), from 82c55b8 to b5013e1e, of which the manual has the latest figures.
- [Where the observation's time goes](measurements/observation-speed.md): profiles, and what each change gained.
- [What listening costs](measurements/live-cost.md): a live night's CPU against its limit.
- [From 32 workers to 1,000](measurements/scale.md): connections, packets and records, counted on one machine.
- [Real machines](measurements/real-machines.md): what got in the way on clusters, and what set the pace.
- [Lives at full size](measurements/lives-at-full-size.md): one seat goes for each fault, but the night fell behind.
- [Two long nights](measurements/long-nights.md): 90 live minutes and nearly 12 hours of sky under faults, and what grew.
- [Gaps under packet loss](measurements/gaps-under-packet-loss.md): every gap of three nights, against a record of who got each frame.
- [The last rules, tried from outside](measurements/trials-from-outside.md): each held alone, but a slower route and then a break did not.
- [The present build beside the release](measurements/beside-the-release.md), on separate machines.
- [Why the long night fell behind](measurements/why-the-night-fell-behind.md): starved machines, and one slow store server.
- [Live runs in detail](measurements/live-runs.md): each full-size night, and each fault of ten minutes on 100 workers.
- [Where the time goes when late seats move](measurements/full-size-with-moves.md): copies and plain moves on 400 workers.
- [A live night with slack](measurements/first-live-night-with-slack.md): holders and relays on 400 workers.
- [Where the time goes at full size](measurements/where-the-time-goes.md): 29 times the limit, two thirds of it idle behind silent links.
- [Separate machines, up to 82c55b8](measurements/real-machines-before.md): the earlier clusters' figures.
- [Machines of one core](measurements/one-core-machines.md): the full array on 400, with faults.

## Bugs

A note says how a bug showed, its cause, its fix and its test. A later decision may have replaced the fix; the [known issues](../docs/known-issues.md) are what is open now.
Most folders are named after those of the scripts in [`tests/bugs`](../tests/bugs).

| folder | bugs in |
| --- | --- |
| [core](bugs/core) | queues, memory, checkpoints and stopping |
| [recovery](bugs/recovery) | restarts, moves and drains |
| [changes](bugs/changes) | mends, settings and exports |
| [clients](bugs/clients) | commands, files and Python |
| [operator](bugs/operator) | stores, backups, upgrades and deployment |
| [live](bugs/live) | live nights, maps and senders |
| [holders](bugs/holders) | samples on the workers' disks |
| [science](bugs/science) | recordings, calibration, the search and products |
| [products](bugs/products), [files](bugs/files) | the same, and tables of antennas and gains |
| [clocks](bugs/clocks) | antennas' clocks, routes and stray packets |
| [faults](bugs/faults) | failing disks, spares and replays |
| [tools](bugs/tools) | drains, maps, copies and mends |
| [uses](bugs/uses) | captures, feeders and clocks |
| [guards](bugs/guards), [page](bugs/page) | the page, verdicts and limits |
| [leading](bugs/leading) | planning, drains and stalls |
| [ledgers](bugs/ledgers) | stopped jobs beside a running night |
| [feeds](bugs/feeds) | Python stages, stops and recordings |
| [chores](bugs/chores), [backups](bugs/backups) | backups, restores and copies |
| [halts](bugs/halts), [plans](bugs/plans), [endings](bugs/endings) | what the fixes for stopped jobs, planning and `stop` broke or left |
| [rounds](bugs/rounds), [finals](bugs/finals) | what checks of recorded histories found |
| [callers](bugs/callers), [upgrades](bugs/upgrades) | Python objects, captures, upgrades and links |
| [seconds](bugs/seconds), [ends](bugs/ends), [repairs](bugs/repairs), [states](bugs/states), [copies](bugs/copies), [votes](bugs/votes) | what the fixes for `submit`, `stop`, mends, pickles, restores and clocks broke or left |
| [regression](bugs/regression) | what other fixes broke |
| [known](bugs/known) | any area, from [the list at df82f81](bugs/known/known-bugs.md) |
| [leads](bugs/leads) | feeds, restores, mends and mounts |
| [testing](bugs/testing) | the tests themselves |
