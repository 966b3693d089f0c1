# A stop in lockstep drops acknowledged input beside a source with two outputs

**Found by** a tester (a model).

**How it showed.** In lockstep, a Python source wrote one token on each of two outputs for every token of a live source. 1,000 live tokens were acknowledged before the job was stopped.
The job finished with exit 0, and had used 500. With both values on one output it used all.

**Promise.** A stop "takes back no saved output and no acknowledged input" (`docs/promises.md`). In lockstep, "all of a network's sources count the same time" (`docs/glossary.md`), and each stream here does.

**Cause.** Read, and it fits the logged positions, which are 1,000 for both. A source's position is the sum of the tokens on all its outputs (`Ports::source_position`), and `choose_positions` (`crates/core/src/leader/job/stop.rs`) gives all sources one.
So the source ends after 500 firings, and the stage that joins them ends with it. By reading, a job that is not behind asks the live source for twice its stream, and `--fill-gaps` saves that as zeros.

**Suggested fix.** In lockstep, count a source's position on one output, such as the one that has had most. Or refuse a source with several outputs there.

**Test.** `uses/stop_in_lockstep_drops_input_beside_a_source_of_two_outputs`, expected to fail.
