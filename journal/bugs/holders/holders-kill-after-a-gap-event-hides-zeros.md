# Holders that died just after a `gap` event left given-up zeros untold

- **Found by:** An independent tester (a model).
- **How it showed:** After `give-up`, 0.8 s of saved zeros between that event's gaps had no event.
- **Cause:** The array's log did not know of the event. So the lost blocks were taken to end before it, and holders, who report the rest, left out all before its last gap as a repeat.
- **Fix:** A job's events prove that blocks were released, as its checkpoint does. `give-up` reports lost blocks up to each source's last placed gap, and counts only those that holders will not count.
- **Test:** `holders/kill_after_a_gap_event_hides_given_up_zeros`.
- **Also seen:** Before the fix, `holders::samples_whose_disks_are_all_lost_are_waited_for_until_they_are_given_up` failed once under load. With a pause put between the event and its note, that test failed 10 of 10 times without the fix, and 0 of 20 with it.
