# An event was logged twice

- **Found by:** A model, reading the code (K73).
- **How it showed:** The leader was killed between its append of a `stall` and etcd's answer, and the job had two such events.
- **Cause:** A worker keeps a finding until it hears that the log has it, and tells the next leader again, which could not know that it was a repeat.
- **Fix:** The number of each worker's last finding is logged with what follows from it. A leader takes from a repeat only the stall that lasts.
- **Test:** `tests/bugs/leads/event_is_logged_twice.py`.
- **Cost and limits:** One more short change in the log for each finding. A record is cut before a finding, and not within it (`a_finding_is_not_parted_from_its_number`). One with more events than a record holds, about 1,000 growths, must be cut, so some of those are repeated if the leader dies just then. Its test is expected to fail.
