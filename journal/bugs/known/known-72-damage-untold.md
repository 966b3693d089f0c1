# Damaged frames in a recording raised no event

**Found by** a review of the known limits (by a model).

**How it showed.** A file lacked 30 frames, and only a worker's log said so.

**Cause.** A process could tell the leader nothing but a failure.

**Fix.** A source may state its `Kind::damage`, as a total that is part of its state. The shard passes it on at the first, at each tenfold increase and at the source's end. The leader logs a `gap` event for what
the job's count of told gaps lacks, so a replay tells nothing twice.

**Test.** `tests/bugs/science/damaged_recording_raises_no_event.py`.

**Cost.** One call for each burst of a source, and one more message. Frames that are only reordered or repeated lose nothing, and raise no event.
