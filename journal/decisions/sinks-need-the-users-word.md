# A mend starts a user's sink from nothing only on the user's word

**Problem.** A user's sink that starts from its first state either clears its destination or writes over it, and a mended job cannot write those rows again.
Only `write_file` was guarded, by its path. Nothing tells kahn where a Python sink, or one of a database, writes.

| option | result |
| --- | --- |
| Tell a sink that starts afresh that it is `Fresh` | It then drops its table, unasked |
| Let every sink declare its destination | Unsafe for each that does not, and two spellings of one address would pass |
| Ask only if the job has had a sink of that kind or class | Misses a sink that is rewritten, or whose class is renamed with it |
| Take `--afresh` for the word | kahn's own refusals advise it for lost states, and it never meant that output goes |
| Refuse, unless `--clear` names the sink | **Chosen.** The others were rejected on paper |

A new sink needs no word in a job whose sinks have all been built-in ones of the store, as it needs none in a new job. A removed sink's kind is not on record, so any counts.

**Cost.** A second sink for another database needs `--clear` too. A sink cannot be renamed and keep its position.
