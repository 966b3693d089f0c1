# A stop drops live input only on the user's word

**Problem.** A stop ended the generators once a join had used none of its live input for 5 s. What waited beyond the source's own queue
[was then gone](../bugs/records/stop-deletes-the-input-that-it-has-passed-over.md). A rare trigger, a long integration and a filter that passes nothing all look the same.

| option | result |
| --- | --- |
| Free no more input once a join is given up | Too late: an earlier checkpoint has freed it |
| Free only what has passed every such join | A standing backlog would fill the disks |
| Give up unasked behind a proven deadlock | More memory may break it, and the positions are then fixed. It would also be a second rule |
| Wait in silence, or with a note | A script or `job.stop()` would hang behind a filter that passes nothing |
| Never give up unasked. After 5 s `stop` exits 1 and the job goes on; `--drop-input` logs the word | **Chosen.** The others were rejected on paper |

**Two trails.** The old marks assume that a join which is given up on writes no more. Once the wait can go on, that is false, and a later join would be passed too soon.
So the end of the input is followed twice, and only the trail that gives nothing up can end the generators unasked.

**`merge` and `gather`** read every input to its end, so they need no word.

**Wrong guess.** That this holds on a loop too, which would have made a stop quick behind many loops. A tester (a model) showed a `gather` that waited for what only its generator brought round.

**States.** Nothing shows which tokens a state holds, outside the general-purpose kinds. A survey only says whether it is *blank*: its type has no size, or in Python it has no attributes.
On the way to a join that may drop input, any other stage passes the end only once it is over or blank, or if no live input has reached it.
Two other ways were rejected on paper. A method by which a stage says what it holds would help no stage that exists. Ending the generators in turn would flush a batch, but not a join's queue.

**Cost.** `stop` exits 1 where it used to finish: behind a filter, an integration of over 5 s, a loop that never drains, a cycle with no memory, or a stage that has a state and outlasts its live input, even if all of that is saved.
With the word, loops that never drain are still given up on one after another, 5 s each. Builds before this one cannot read the two new records.

**Not covered.** A join of two live streams still drops what the longer one has left, but [that input is kept](../bugs/records/stop-drops-the-rest-of-the-longer-of-two-live-streams.md). In lockstep all sources end at one position, as the network asks.
