# A replacement ended a stall that went on

- **Found by:** A tester (a model).
- **How it showed:** A sink had waited 20 s on a quiet source when a spare took over. An event said that the stall had ended, the job was `healthy` for 5 s, and a stall of 33 s was then given as 12 s.
- **Cause:** The leader ended the stalls of the replaced processes. A replay also moves the chains of other sinks, whose detectors then took theirs back.
- **Fix:** A stall that has outlived a life ends when its sink saves more or ends, or when no detector has found it again 10 s after the replay. One that is found again keeps its beginning.
  A new leader treats the stall in the log in the same way, until a worker confirms it.
- **Test:** `tests/bugs/guards/replacement_ends_a_stall_that_goes_on.py`.
- **Cost:** If a replacement sets a chain moving and its sink still gets nothing, the stall is shown for up to 10 s too long.
- **What is left:** A restart of the whole job still counts a stall from nothing, though it logs no false end.
