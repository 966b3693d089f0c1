# A script's sets keep its order

**Problem.** Workers hash texts with seed 0, and scripts at random. Weights that a script made by going through a set did not line up with that set in the stage.

| option | outcome (only the last was built here) |
| --- | --- |
| refuse such sets | most are for look-ups, and work |
| lay out a real set's table in the script's order | look-ups would have to probe the whole table |
| send the order, and take the new one at a mend | a new wrong answer: a state that was made by going through the set used to survive mends |
| keep the first order at every mend | the mended script's own values follow its new order |
| keep the first order unless values have changed too | chosen |

The set is a subclass that knows whether it has been gone through. A state notes the orders that were used, with a digest of the stage's values.
If a mend brings another order and the same values, none of those was made from the order, so the old order is right. If the values differ too, nothing
tells which order is right. The job fails, and gives the old one as a tuple. Look-ups, `sorted`, and changes of code or of a lone float never lead there.

The order and NaNs' identities are packed so that `is_alike` sees the text of earlier releases, whose jobs therefore resume. Their states keep the workers' order.
The first version told that by the state's format alone. A real upgrade showed the mistake: after a resume the state had the new format, and the next mend reordered the set.
So code with plain sets now saves no notes, which means the workers' order.

**Print options** are always sent. Deleting `may_make_text` would stop a notebook from running its job again after it has changed its display.
So that stays, and decides only whether the options make another stage.
