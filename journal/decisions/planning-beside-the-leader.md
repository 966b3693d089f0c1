# Planning beside the leader's thread

**The problem.** One thread sent the heartbeats, committed every job's output, and planned. A plan that took 3 s
[deposed every leader in turn](../bugs/leading/planning-deposes-every-leader.md).

| option | why not, or what it costs |
| --- | --- |
| more patience, or heartbeats from another thread | the leader would stay, and no job would save while it planned |
| plan in slices | the placer is a dozen nested searches, and each would need a saved state |
| every plan on one other thread, in turn | a small job's recovery would wait for a large job's hopeless try |
| every plan on a thread of its own | 900 small jobs that restart at once would all be planned for the same idle worker |
| **a network of over 1,000 processes and channels is planned on a thread of its own, and a smaller one at once** | chosen. There are two paths, so the simulator sends every network down the first in a third of its seeds |

`Placement::ask` is the one way to a planner. The work gets a copy of the job's record, of the members and of the placement, which shares the graph.
It gets them as a `&Scope`, through which nothing can be sent or committed. Loading the graph goes the same way. A job's tasks take turns, since its memory has room for one set of plans.

## Answers that are out of date

| question | what guards it |
| --- | --- |
| a run's or a life's plans | all that they took from the log and from floors is compared. Each worker must still be there, with the memory that its plan needs. Otherwise they are made again |
| a refusal | it counts only if the workers are the same |
| whether a checkpoint could be restored | it counts as under way until the answer, so a new life abandons it as before |
| a move | it is dropped if a seat has changed hands. The next run's launch plans it again in any case |
| a move for a backlog | the job is not judged to be out of memory until the answer |
| a drain | drains are checked one at a time, job by job |

Plans are not dropped for every change among other jobs, or a stream of small ones would keep a large one out for ever.

**A wrong guess.** I took enough memory for enough. In the first drill, two jobs that were planned side by side took the same two workers of six. So I had a job planned again if another large one was placed meanwhile.
A tester showed that wrong in two ways. Short jobs that kept coming kept a large one from recovering. And jobs with no choice of workers each sized their windows by the same free memory, so that 6 of 14 no longer fitted after a restart.
Large jobs now take turns to be launched, in the order in which they are ready. So the restart of one waits for another's try, as it always had. Lives and small jobs wait for none.

**Another.** The leader at first looked for answers only at its tick. Those 25 ms cost a job of 70 workers a third move in `a_slow_machine_is_relieved_or_replaced_at_every_size`, so a task now wakes it.

## What is left on that thread

Single passes over a graph: checking floors, taking readings, encoding plans. With 15,000 processes and a twentieth of a core, the longest gap between two records of the log was 1.9 s in one run, against the 3 s that depose.
Dozens of small jobs that all nearly fit are still tried one after another there.
