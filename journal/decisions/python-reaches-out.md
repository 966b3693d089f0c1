# Python stages that grow, are tuned and reach other systems

## Problem

An event pipeline built from the docs could not be kept. Its dictionary of totals failed the job at 5 kB, and one Numba function passed
the default `memory`. Its results could not reach a database, its follower could not free them, and `kahn set` refused it.

## Growth

| option | why not, or why |
| --- | --- |
| larger defaults | They only move the failure, and every small stage reserves them |
| charge Python's peak | The charge is believed only as far as memory is resident, so it would fall while the limit stayed high |
| split the excess evenly over a thread's stages, on top of their declarations | Each is allowed an eighth more for nothing: 17 MiB, or 2 GiB for 128 stages |
| **charge only what Python holds beyond all its declarations, to the stage that has just run** | It uses the charge that Rust stages have, with its room for a copy and its move to a larger worker |

The first three were reasoned, not built. Within a firing nothing is charged, so the watcher kills the Python that is furthest over once all of them
together pass the budget's room. Memory is sampled every 10 ms, so the stage that is named may be a neighbour of the one that grew.

Four scripts of earlier bugs relied on the kill at the declaration, and would have passed whatever Python took. Three now check its peak, and the
fourth has a worker too small for the fault. They were not run against the old faults again.

## Sinks and settings

A Python sink is the kind `python` with a sink's role. Counting any kind that runs other code as a user's own gave it the permits and the guarded fresh
start of Rust's sinks, with no new message. `start` already meant the first state, so the method is `connect`. A sink has one input and no `reads`, so that
`kahn reference` can stand in for it without calling `fire`.

A list `settings = ["gain"]` would have broken stages that already have an attribute of that name, so a setting is declared as a port is. A change makes
the process afresh. That happened outside the run's scope, which would have given it a Python that no cancel kills. It also dropped the old process first, which would
have restarted Python at each change.

## What was not built

A live source's positions are tokens times a fixed size, in trimming, stops and replays. Ticks with no feeder up would also need the worker to write
the journal. Neither could be changed and simulated in the time, and feeding is as costly on S3 as it was. The example's listener fills up its tokens and marks the seconds instead,
which holds only while it lives. Only the event pipeline is an example; the signal chain is not.

## Figures

All are from a development build, on three cores of a machine at a load of 120 to 380, with a directory store.

The example took 15,000 events a second with Zipf keys for 40 s, from two senders beside a silent one. In three runs a second's rows were in SQLite a median of 0.22, 0.23 and 0.18 s
after its end, and at worst 0.92, 0.58 and 0.28 s. With a worker killed every 7.5 s, and other tests on those cores, that was 3.2 s and 12.4 s. Every total was exact.

Local workers used to start Python for any job that had a file. `kahn run` of 1,000 lines on two workers took 1.3 to 1.6 s and 1.7 to 2.3 s of CPU in a release build.
It now takes 0.4 to 0.8 s, and 0.2 to 0.4 s of CPU, in five alternate runs. Allowing only the job's own kinds was tried first, but a mend could then not have added a `write_file`.
