# Alerts

**Problem.** A candidate had seconds from the start and a beam's number. After a repointing, a receiver could not tell where it was without redoing the package's astrometry.

| question | chosen | rejected |
| --- | --- | --- |
| Who makes the line? | A client, from the saved `candidates` and the status's changes | A stage: it would need the pointings as a stream, and would change the seeded sky's bytes |
| What is the id? | The job's name, its first start in milliseconds, and the record's number. Saved output never changes, so neither does that | The pulse's time: two beams or measures can share one, and "after" would need an order that the sink does not have |
| Who remembers the last one? | The reader, with `--after` | A file of the command's own: a kill between printing and noting would repeat or miss one |
| Was the beam calibrated? | [From the weights](#calibrated), as in `candidates.csv` | The forecast errors of the applied gains. They are known at once, but said `true` all night for stale gains |

The stream ends with the sink, which may be a moment before the job does. A first version then exited 1 on a sound night; the test through kills found that.

## Calibrated

A pulse is calibrated if every integration that it reached had weight in most channels, for three quarters of the inputs that were in the beams. One that is bright enough to spoil a channel's fit takes that weight itself. It counts as calibrated if the same gains have weight again within three integrations.

| rejected | why |
| --- | --- |
| The integration before, for an alert that comes before its own is saved | A night whose gains jump in that integration has saved the same weights so far. So the alert has `null`, and `solved` has the forecast |
| Any three antennas with weight | Those that have jumped stay in the beams for two integrations, and five of twelve bore out a pulse from 25° away |
| Either neighbour's weight | The one before knows nothing of a jump, and the one after may have new gains |
| Holding an alert back until it is known | That costs up to 10 s, or 40 for a bright pulse |

A fault of most antennas that begins and ends with a bright pulse still passes for the pulse's doing.
