# Alerts

**Problem.** A candidate had seconds from the start and a beam's number. After a repointing, a receiver could not tell where it was without redoing the package's astrometry.

| question | chosen | rejected |
| --- | --- | --- |
| Who makes the line? | A client, from the saved `candidates` and the status's changes | A stage: it would need the pointings as a stream, and would change the seeded sky's bytes |
| What is the id? | The job's name, its first start in milliseconds, and the record's number. Saved output never changes, so neither does that | The pulse's time: two beams or measures can share one, and "after" would need an order that the sink does not have |
| Who remembers the last one? | The reader, with `--after` | A file of the command's own: a kill between printing and noting would repeat or miss one |
| Was the beam calibrated? | From the gains that were applied, which were solved two integrations before | The weights, as in `candidates.csv`. They know of jumps too, but come up to 10 s after the pulse |

The stream ends with the sink, which may be a moment before the job does. A first version then exited 1 on a sound night; the test through kills found that.
