# Workers that were started first held up `kahn init`

- **Found by:** A run on 600 machines (K53).
- **How it showed:** `init` failed for three minutes, until the workers were paused.
- **Cause:** Read from the code. Each worker tried to open the store twice a second, and proving that a bucket has no store takes a put, a read and a delete.
- **Fix:** A worker rests for up to a tenth of the time that it has waited, and at most 10 s.
- **Test:** `six_hundred_waiting_workers_soon_leave_the_store_room`, on a model of the store. It has not been run on 600 machines again.
- **Cost:** A worker that was started during an outage of a minute joins up to 6 s after its end.
