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
- The limit is the first of: a stage whose processes fire 80% of the time, a machine that is 1.5 times as busy as the
  median, threads that fire 80% of the time, sinks that wait for the store in both samples, four ready processes for each
  thread, and the last full link. These figures, and the 10 s that count as behind, are chosen, not measured.
- Time in firings alone misled. Two threads that were plainly short fired for 52% of the time, since moving tokens and
  other programs took the rest, and the verdict blamed a link. Counting the processes that are ready to run mended that.

**Events that told the wrong story.**

- A night that had not begun logged 25 stalls. Its antennas now log none before their first token. The stall stays in the
  status, so an antenna that never starts while others do is still named. Other live sources keep their events, since for them
  nothing says that silence is expected. `lockstep` does not say it either: the simulator expects a stall of such a source that is late.
- With too few holders up, the verdict blamed a quiet antenna. Holders turn an antenna's silence into gaps, so a source that reads
  from them is quiet only when they release nothing, and the verdict now says so.
- A leader with no processes could die without a trace, since the run went on. It now leaves a `resume` that names it.
- A job that failed before its first firing had no `resume` when it was mended.
