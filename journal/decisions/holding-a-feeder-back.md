# Holding a feeder back

## The problem

300 MiB were fed at full speed to a job that read 20 MiB a second and saved a sixteenth, on a store of 100 MiB. The feeder filled the store in a
moment. Input is freed only after checkpoints, and a full store takes none, so the job stayed paused for good, though all its output would have fitted.

## The options

Only the last was built. The others were reckoned.

| option | why not |
| --- | --- |
| a fixed backlog for each source | no one size suits a tmpfs and a petabyte, and it would hold live input that has plenty of room |
| a fixed reserve of free space | on a disk that others have filled it would hold a trickle, which gains nothing |
| a share of all the job's sources together | one source's backlog would hold back the very source that a join is waiting for |
| **a source keeps at most twice what is free** | chosen |

With one feeder a third of the room stays free, with two a fifth, and with eight that all look at the same moment a twenty-fourth; sixteen such could still fill it. A third is enough for a job that turns the whole backlog
into half as much output before any checkpoint. Holding at half would cover output as large as the input, but would sooner stop a user who feeds first and runs later.

## A source that the job waits for

The first idea was to let such a source go freely. But a job that keeps up is always waiting, and its input is freed only two checkpoints later: at 500 MB/s that is more than
this store. So the source gets a sixteenth of the free space each time the leader's counters, which come once a second, show that all of it has been read.
That was not enough. A tester (a model) put a stage between the source and a join whose other stream was quiet: all was read and none freed, and the sixteenths filled the store in 150 s.
So where a job has several live sources, some sink's chain of waits must also end at this one.
A feeder that cannot reach the leader goes by the last checkpoint instead.

A hold is not one of the journal's troubles, since those show the job as `paused`, and this job is running. The feeder says so itself after 5 s.
Antennas and captures do not pass through this code.

## Many feeders

Twenty-four feeders of one job filled the store within a second. So the rule now counts all of a job's sources, and their steps together are an eighth of what is free.
A source may still keep its even share whatever the others do, so a trickle is not held for another's backlog. Only one that has passed its share looks at the others' journals.

| part of a store of 100 MiB that stays free, in the model | 2 feeders | 8 | 24 | 100 |
| --- | --- | --- | --- | --- |
| at once | 1/3 | 1/3 | 1/3 | 1/3 |
| one after another | 1/6 | 1/15 | 1/20 | 1/30 |

I first counted each other source only up to one's own size. That leaves a third if all begin together, but ever less as they come in turn: on two busy cores, 24 left under a fifth in 13 of 20 runs.

## What is left

- The feeders of many jobs do not count each other.
- A bucket does not tell its free space, so it can still be filled. Ballast in proportion to the backlog would give room back at the first refusal, but costs a second write of that part.
- One producer that writes two sources by turns, and is held in one while the job waits for the other, waits until there is space.
- The simulator imitates the journal and has no feeder, so the rule has a model in its unit tests, and a script on a real tmpfs.
