# An event was logged twice

- **Found by:** A model, reading the code (K73).
- **How it showed:** The leader was killed between its append of a `stall` and etcd's answer, and the job had two such events.
- **Cause:** A worker keeps a finding until it hears that the log has it, and tells the next leader again, which could not know that it was a repeat.
- **Fix:** The number of each worker's last finding is logged with what follows from it. A leader takes from a repeat only the stall that lasts.
- **Test:** `tests/bugs/leads/event_is_logged_twice.py`.
- **Cost and limits:** One more short change in the log for each finding. A record is cut before a finding, and not within it (`a_finding_is_not_parted_from_its_number`).

## A finding that overfilled a record

- **How it showed:** A finding of over about 1,000 growths was cut, so its first events were logged without its number, and again by the next leader. A smaller one could be cut too, where the leader's backlog began.
- **Fix:** A worker tells a burst in parts of at most 100 growths, each with its own number. The leader never cuts one: a part that overfills a record by itself, with very long names or cycles, goes whole.
- **Tests:** `a_finding_that_overfills_a_record_is_not_parted_from_its_number`, `a_flood_of_findings_is_cut_only_between_them` and `a_burst_of_growths_is_told_in_parts_with_numbers_of_their_own`.
