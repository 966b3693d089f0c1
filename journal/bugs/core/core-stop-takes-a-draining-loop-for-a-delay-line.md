# `stop` dropped live input in loops that passed for delay lines

**Found by** an independent tester (a model).

**How it showed.** A Python stage that sends requests round until they are solved saved 0 of 8 results after `stop`. A loop whose `zip` folds two tokens into one lost its last laps. Both had exit 0 and no event.

**Cause.** The fix for loops that drain kept the old rule for delay lines, and its test for one was too wide. It passed the entry whatever its kind, and any `zip`.

**Fix.** A stage of the user's is never part of a delay line, nor is a `zip` that takes several of the loop's tokens in a round.

**Test.** `tests/bugs/core/stop_takes_a_solvers_loop_for_a_delay_line.py`.

**Cost.** A feedback stage of the user's that is joined to a generator, and that goes on after its live input has ended, delays a stop by 5 s and gets the "passed over" event.
