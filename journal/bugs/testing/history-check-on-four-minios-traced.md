# Tracing the history check's failures on four MinIO servers

[The first round](history-check-on-four-minios.md) blamed MinIO's 17 s of refusals and its locks. Records of failed runs show other causes.

## In the check

| cause | evidence | change |
| --- | --- | --- |
| Its disks were slow. With `dirsync`, a rename holds the file system's one rename lock through a commit of the journal, and each barrier synced the disk beneath the image | 34 of MinIO's threads waited for that lock. Under load, a `mkdir` or rename took 13.3 and 14.1 ms, or 5.2 and 1.9 without barriers. In one failed run no server answered a put within 4 s, for 21 s | `nobarrier`. A cut keeps what has reached the image, with or without them |
| The first fault could be a second one, since a new server may lack a drive for 15 s | with one server destroyed at 1.3 s, two others refused every put | it begins once a put through each server reaches every drive |
| A job that grew before any status showed it was timed from the last outage | "17.39 s" for a job that had run for 2 s at most | its start counts as a sign of life |
| The last job seemed to stand still from its end until the probes had timed out | 4.1 s, of the 5 allowed, though `wait` had returned after 0.4 | `wait` ends the stillness, and every later status must agree with it |

## In kahn

Both were then reproduced with a proxy before one MinIO server, three times each.

| cause | before | after |
| --- | --- | --- |
| A dead server leaves the newest mark locked, and every put waits for a look at it. That look's 5 s stretch to 40 after slow calls, and a server's death makes calls slow. Later looks now race it, and find a newer mark | a feeder's first acknowledgement took 24.2, 27.3 and 28.7 s | 6.3, 6.4 and 14.5 s |
| Commands tried a put for 15 s, and MinIO may refuse them for 17. They now try for 30 | `submit` exited 1 | it exited 0 after 18.2 to 18.3 s |

The locked mark is inferred for the run itself: a feeder stood still for 18 s, while other jobs saved. `submit` also stores its two objects at once, which was not timed.

## Tried and left out

- **Listing the marks when the look is late.** Hundreds of workers would list at once on a slow store. Only the maker of a mark does so.
- **Failing a put whose object a later look overtakes.** With one slow server, its objects would all be sent twice.
- **Spacing small puts by the last one's time** (6c0eb91c). Each job keeps four in flight however slow the store is, so a small MinIO is always saturated.
  `curl`'s median put took 0.5 and 0.8 s with it, and 0.4 to 2.1 s in nine runs without. That is no proof of a gain, and it would delay beams.

## What remains

On a starved machine, `skewed` and `lagged` still replay for longer than the 15 s. In one such run, restarted workers also took 7 s to open a store that already took `curl`'s puts. That was not traced.

All runs were on eight cores that builds shared, so the rows are no fair comparison.

| | share of the CPU that the host kept | passed | longest pause of those |
| --- | --- | --- | --- |
| the check's disks and start fixed | 9 to 16% | 4 of 4 | 11.1 s |
| | 29 to 41% | 1 of 5 | 9.4 s |
| all of the above, with 262303f1 and a8f874fa, which speed up a restart | 0 to 16% | 14 of 14 | 3.1 s |
| | 44% | 0 of 1: `skewed` replayed for 24 s | |

## A withheld descriptor

A later run failed on a calm machine, with 3c323f0f. One server lost its power at 30.0 s. Every command that began from 31 to 74 s got no answer for `kahn-store.json`, while `curl`'s 725 puts after 45 s all succeeded.
The running jobs finished, but `recorded` needed a new feeder, and stood still for 100 s. The dead server probably held that key's lock, to heal it after an earlier fault. That is inferred: the check's probe uses this very key as its control.

One of twelve more runs failed in the same way. The check was left as it is, since other objects that all processes need have a way round a locked key.

| option | verdict |
| --- | --- |
| A second copy in the bucket | Not built. The file holds the cluster's key, which can be replaced, and its time of writing tells a bucket from a copy |
| The client's [sealed copy](../../decisions/status-without-s3.md), vouched for by etcd and the marks | A review found that it could write to the dead log of a store that had been emptied and made anew. It also left `submit` out |
| **That copy, if a listing shows the same time of writing** | A listing takes no lock. It costs a command 2 s while the key is withheld, and nothing otherwise |

`known/locked_descriptor_stops_new_commands` shows it with a proxy. Its first form failed 20 times of 20 before the change.
