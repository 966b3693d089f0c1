# Gains are set in the solvers, and masks in the filters

**Problem.** New gains, or a channel's mask, took a new job.

| where gains are set (argued) | outcome |
| --- | --- |
| In the weighers, which divide by [given gains](given-gains.md) | They would apply at the next block. But the solver would not know what was applied, nor the beams which inputs have none, and the products would need the job's changes to tell the gains |
| In one process that sends them to the solvers | One change for all channels, but new channels in every network, and a new port for users' own solvers |
| **In each solver, in place of its solution** | Weights, beams, checks and the sink `gains` follow by themselves. It costs two to three integrations of delay |

Set gains are always held. The solver goes on fitting beside them, so it needs no state for this, and `--release-gains` has a solution at once.

**Positions.** In lockstep, all changes that wait get one position. A solver counts integrations, so beside a mask at block 900 it would have got integration 900. Its changes are now marked `apart`, and share a position of their own.

**A wrong gain's verdict** at first stayed on the right one that replaced it, for two integrations. It now goes with the gain.

## At 352 antennas of two polarisations

On etcd and MinIO, one run each. With 256 channels and no worker, `set --gains` took 0.7 to 1.0 s, where `--flag` took 0.5. With 64 channels on five workers it took 0.3 to 0.6 s, and the night saved again 4.3 s after a kill.

**The worst gap is the log.** A file is 1.9 MB there at 256 channels, and every replay needs it. Events would have held it again, so they have only its length. A job may have 32 MiB of such settings, and more are refused. At that size a `set` took 3.9 s in a running night, which kept its pace.
Keeping the files in the bucket would lift that, but workers would have to fetch them before a process opens. That is not built.
