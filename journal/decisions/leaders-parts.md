# The parts of a job in the leader

**The problem.** Ten files of `core/src/leader/job` formed an import circle, and two had over 800 lines and several jobs each. Six
functions asked whether a job fits. A pause was a state machine hidden in flags on three types. The page, the verdict and the
simulator told causes apart by their English, so none could be reworded. Lives had to be added to all of that.

**One frontier.** A stop, a change of settings and a mend must each take effect beyond all that is visible. Floors rise with no survey,
so a restored reader may be beyond any position in the log. A survey before each floor would have put the leader back into
floors. Instead a run that has gone back to floors commits no checkpoint or ending, and chooses no stop, until a survey finds no writer
behind its reader. A new life needs the same rule. The log's records of positions were not merged into one: the old ones must
stay readable, so that would only have added code.

**One planner.** `planning::plan` takes the workers, the pieces and the terms, and returns plans or a shortage. Every other question is a
search over its arguments. `room.rs` stays apart, since it judges backlogs as they were measured, which no checkpoint has.

**The state.** One enum for everything would have had each phase once for work, a pause, a rescue and an audit, since those last
through several runs. So there is one for the phase, one for the purpose, and one each for a run's stop and its stand. An audit
now replaces a rescue or a pause, where the flags allowed both at once.

**Causes.** An enum with every message's arguments would have put some sixty variants into the stored format for ever. A cause is
instead its words and a `Reason`, which has a variant only if some code goes by it. Events keep `cause` as a text, and an older log's
causes have no reason.

The simulator's first 2,000 seeds passed after the split, with no check changed.
