# A leader that runs outlive

## The problem

A worker told the leader each thing once, so a new leader had to end every run. That made elections urgent, and about twenty
constants existed to hurry them: ranks of heirs, delays by rank, summonses. Eleven limits grew by so many milliseconds a worker,
and from 64 workers up kahn was another system, which the simulator never reached. One type of 75 methods kept six separate records
of why a job was not running. e3dcb52 replaces it.

## Control by state

Two forms were considered. In one, the leader sends the whole assignment whenever any of it changes. A list of stuck processes can
have 100,000 entries, and would go to every worker at every checkpoint. So directives stay as they were, and a worker keeps what
they add up to. It drops any that changes nothing, and reports the sum when it joins. A new leader sends everybody the union.
It so carries on with the checkpoint that was under way, which for an observation may have waited 20 s for its queues.

News is kept by how long it matters: until it is committed, for one checkpoint, for the whole run, or not at all. Answers to a former
leader's surveys are dropped, since they may be older than the change that they would vouch for.

An event can be logged twice, if the leader dies between its append and its acknowledgement. A count for each worker in the log
would prevent that, at a cost to every record. It was not built.

Two things were found by reasoning before they could fail:

- A leader that has been replaced sees its workers leave, and would stop the run on those that it still has. So a run is now
  stopped only once its successor is in the log, which such a leader cannot achieve.
- A worker that loses its link to a leader that lives is still treated as dead. Waiting for it to come back would add that wait to
  every kill.

## One standby

A watch on the log tells a worker who has won, but it must then open a path to the winner, and that has taken 15 s. So the idle
link to one standby stays, at every size, and is the only aid left. A heartbeat carries the log's index. A worker in doubt reads only
from there, claims by index, and loads the whole log only if it wins, so a thousand workers may all look at once.

## Suspects, not bans

After one cut, five small jobs each doubled one worker's ban, and a job that needed it stood still for 239 s. Now only a run that was
placed after the last blame is new evidence, and a job that doesn't fit without its suspects gets them. A lack of memory blames nobody.

A slow put and a worker that is cut off look alike, and errors don't part them, since a slow put ends in a timeout. So the worker puts
tiny objects under fresh keys. Only if none of those is answered, while the store answers others, is it a suspect. It goes on trying
after its runs have gone, so a revoked key costs one stall, of 10 s in the test, and not one at the end of every ban.
A worker whose large puts all fail while small ones pass is not moved off; its job pauses and says why.

## A process that kills its worker

Counting deaths cannot tell a crashing stage from an operator's `kill -9`. A limit of two would fail a healthy night, and three is
too late for three holders. So the dying worker says who did it: its signal handler holds the crashed thread for a second. Counting
remains for deaths without a word, with a limit of five runs that saved nothing.

## What a restart costs

On one busy machine, with 400 workers and the full-size observation, a kill paused the job for 0.6 and 1.2 s. Planning took the
leader 0.2 to 0.4 s of that by the clock. On separate machines restarts took 1.6 to 1.8 s.

Tagging every field had made the plans dear. For the full size on eight workers, of which seven are sent theirs:

| plans as | bytes | time to encode |
| --- | --- | --- |
| MessagePack with names (e3dcb52) | 39.8 MB | 288 ms |
| postcard inside the tagged message (8ea6fcb) | 6.2 MB | 37 ms |

When a spare takes a lost worker's place, the seats are kept and nothing is placed again. Workers still get a whole new plan and open
their processes again; keeping those was not built.

## Old jobs

Thirty finished jobs of 20,000 sinks took a worker of 96 MiB past its cap. A stopped job's sinks now move to the store, and the same
worker peaks at 45 MiB. A command reads only the archive of the job that it names.

## Bugs put back

| bug | the simulator says | first seen in |
| --- | --- | --- |
| unread live input is freed | trimmed beyond what was read | seed 70 |
| a lasting stall is not in the status | so | seed 7 |
| an outage is timed from the new leader's start | 1.2 s is logged as 1 ms | seed 285 |
| news is told only once | a checkpoint is ahead of a sink | seed 301 |
| a job never gets its turn for memory | every worker is left idle | seed 386 |
| a slow key gets a worker blamed | a run is lost for nothing | the drill of slow keys; none of 3,000 seeds |
| a refused worker is taken back after a time | more than one recovery | the drill of a revoked key |
| a new leader ends every run | a run is lost for nothing | the drill of 400 workers |
| a suspect is banned | a job lacks workers that are well | the drill of a job that needs every worker |

Seeds are those of the commit that was tried, near c4953d9.
