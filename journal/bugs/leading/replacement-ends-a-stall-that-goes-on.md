# A replacement ended a stall that went on

- **Found by:** A tester (a model).
- **How it showed:** A sink had waited 20 s on a quiet source when a spare took over. An event said that the stall had ended, the job was `healthy` for 5 s, and a stall of 33 s was then given as 12 s.
- **Cause:** The leader ended the stalls of the replaced processes. A replay also moves the chains of other sinks, whose detectors then took theirs back.
- **Fix:** A stall that has outlived a life ends when its sink saves more or ends, or when no detector has found it again 10 s after the replay. One that is found again keeps its beginning.
  A new leader treats the stall in the log in the same way, until a worker confirms it. So does a new run, if the stall was for a quiet source: a restart may well cure any other.
- **Test:** `tests/bugs/guards/replacement_ends_a_stall_that_goes_on.py` and `restart_forgets_a_stall_that_goes_on.py`.
- **Cost:** If a replacement sets a chain moving and its sink still gets nothing, the stall is shown for up to 10 s too long.
- **What is left:** Only the longest stall outlasts a restart, and only if the leader that began the new run also starts it.
