# A mend gives a fork's branches different tokens behind a sink that has ended

**Found by** an independent tester (a model). Its record of clients' requests under faults showed it.

**How it showed.** One of a fork's two sinks ended, and the job was cancelled before the next checkpoint. After a mend of the stage before the fork, about 80 of 100 tokens differed between the sinks, with exit 0. Earlier releases refuse that mend, but have the same fault if a killed worker takes the `cancel`'s place.

**Cause.** A sink whose end is in the log is restored as over, at any checkpoint. So its branch closes at once, and nothing says how far it had read. The mend's checkpoint is then taken with the stage far behind that.

**Fix.** [An ending counts only with a checkpoint](../../decisions/endings-count-with-a-checkpoint.md).

**Test.** `core/mend_rewrites_tokens_that_an_ended_sink_has_saved`.
