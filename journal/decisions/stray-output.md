# Output that was put but never committed

## Problem

A soak with a fault every 30 s showed the store's output growing past what the log names: 5 MB in 37 faults. A crash leaves
the objects that were on their way, and nothing deleted them before `kahn rm`.

## Options

None but the last was built.

| option | verdict |
| --- | --- |
| list the job's output after each recovery, and compare with its history | 400 workers put 570 objects a second: 24 million names a night |
| a worker deletes what it never announced | a killed worker can't, and an announced object may not have been committed |
| number each worker's objects, and delete the next few after the last saved | the tail has no bound while the log is down, and 400 workers make thousands of blind deletes |
| **file output by the last committed checkpoint** | two listings of seconds' worth each |

A checkpoint commits after everything that was sent before it began, so only the last two folders of a run can hold strays.
Within them a worker's objects are committed in order, so one number for each worker tells saved from stray. The log keeps
those numbers itself, as it applies each commit: the leader's memory is not trusted with a decision to delete output.

A paused worker that wakes after the sweep can still leave an object. That stays until `kahn rm`.
