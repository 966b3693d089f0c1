# One verdict on a job

**Problem.** The page showed a green `running` while nothing moved, or while every sample was a gap. A stall's banner
came from its event and went after a minute; input counted the zeros of gaps; and three cues pointed at three stages.

**Choice.** One function, `Verdict::of`, takes the job's status and two samples of its counters and journal. The server
and `kahn status` both call it. Stalls come from the open stall in the log, so they last as long as their cause.

- The leader could have judged, and logged the result. That would give `status` a trend at no wait, but changes the
  stored log, and says nothing when the leader is what is missing. It was not built.
- `status` therefore takes a second sample 2 s later, only if a running job is behind or has gaps. Its window is shorter
  than the server's 14 s, so the two can differ on a job that is barely gaining, or that loses a packet now and then.
- Four verdicts were too few. A job that loses an antenna keeps up perfectly, and one whose night has not begun is
  neither stalled nor healthy.
- The limit is the first of: a stage whose processes fire 80% of the time, threads that do, sinks that wait for the
  store in both samples, and the last full link. The 80% and the 10 s that count as behind are chosen, not measured.
