# Each event about lost input states one fact

**Problem.** A `gap` event meant both "the journal has zeros here" and "the output has". After `give-up` those differ, since output that was made of the real samples stays.
Holders guessed what a job had read, withheld some gaps in the log, and placed them at the first commit that might depend on them. Six scripts each found a case that the guess missed,
and three known issues were left. That design is in d23b0ef.

**Chosen.** `lost` says that the journal no longer has a stretch, and is logged before anybody can read its zeros. `gap` says that nobody delivered the frames, so holders leave lost stretches out.
Readers clip both to a finished job's end. If no survey gave that end, the stop's position bounds it, or what the leader then finds durable.

| question | rejected | chosen |
| --- | --- | --- |
| Is a stretch in doubt lost? | Always: an ordinary power cut with one machine gone would have no `gap` | Only if none of its epoch's disks answers, or they lack the blocks before it. An outage within it is then lost too, since nobody knows where it began |
| Does `gap_bytes` count it? | Yes: that needs the old events, to count no byte twice, and a second write that a crash can part from the first | It has its own `lost_bytes`, from the job's log |
| Who knows the size of a token, to clip by? | The graph, which is megabytes; or the submission, which older jobs lack | The holder logs it once |

**Wrong guess.** That the zeros would begin where the loss does. In one run the loss was 2.00 to 24.20 s and the zeros 2.40 to 22.84 s: the checkpoint held four tokens, and the holders count a moment after their return as in doubt.

**Earlier logs.** What format 6 had withheld is shown as one `lost` event. Its records withheld and made events as they were applied. dda2533f dropped that, and was wrong to: a chapter is closed by a count of events,
so each event that format 6 had withheld showed another twice, and each that it had made could hide one. The records hold no other way to find a chapter's end. So their replay is back, in `given_up.rs`, and only what wrote them stays deleted.
