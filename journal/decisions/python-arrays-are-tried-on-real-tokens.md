# Arrays outside a Python state are tried only on real tokens

**Problem.** An array outside the state may be scratch space, or a mistake that a recovery loses. Only a firing can tell, and at a save the next tokens have not come.

| option | fault |
| --- | --- |
| the present state, with earlier tokens | [a sound stage may hang](../bugs/inputs/sound-stage-hangs-on-a-token-that-it-is-shown-again.md) |
| an earlier state and its tokens, with the present arrays | by reasoning, it fails a sound cache that only moves forward, and misses an array that matters only later |
| only the next real firing | a kill after the checkpoint comes first |

**Chosen.** The next real firing, with the changed arrays in the checkpoint, so that it can be tried after a restore too. They are evidence only, and the running instance never gets them.
After a `set` the twin has the earlier values. A source needs no tokens, and is tried at the save.

Arrays of over 1 KiB in all are left out once each has been seen to be overwritten with no effect, which the trials of the first firings usually show.

**Cost.** Until then, checkpoints of two processes of each class on a thread are larger by those arrays, up to 8 MiB, and that counts as growth. The job fails one firing after the checkpoint, and no longer before it.

**What is left.** Two mistakes that the earlier check found now pass, if nothing fires between the first save that has them and the event:
one that a mend carries into new code, and, at a kill, a large array that passed for scratch space in earlier firings.
