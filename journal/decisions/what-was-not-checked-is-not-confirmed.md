# What was not checked is not confirmed

**Problem.** Three places said "done" of something unknown, each shown by a script.

| place | before (d23b0ef) | now | not chosen |
| --- | --- | --- | --- |
| `Feeder.flush` within freed input | trusted a stated offset, and so returned for bytes that were never stored | raises, and names `fed_bytes` | waiting for the stretch's end: a producer that flushes would wait for itself |
| `cancel`, `rm`, `export --free` on a store that takes no write | warned, and exited 0 | act, delete, mark again, and exit 1 if that fails | marking first: a full store could never be emptied |
| `status` that cannot leave its note | said nothing | `confirmed: false` | refusing: keys that can only read are ordinary |

A second `cancel` finds nothing to change, so it must check all of the log, and not its own appends. A reader's note does that. But a note was wanted whenever the store had none, so every read-only `status` would have been
unconfirmed. etcd's revisions show whether the last mark came after the last append, and then no note is needed.
