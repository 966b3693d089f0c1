# Calls to a store that hung took the threads that write samples

Found by a tester (a model), at 36bdd967.

- **How it showed:** With the store and its name servers out of reach for 35 s, a third of the night was zeros. A frozen directory store cost 12 s.
- **Cause:** Look-ups of names and a directory store's calls ran on the same four threads as the disk's writes.
- **Fix:** The disk has one thread for writes and three for reads, which nothing else uses.
- **Tests:** `samples_are_written_and_read_while_other_calls_hold_every_thread`; `antennas/store_outage_without_dns_drops_samples`, `antennas/frozen_store_stops_the_samples_disks`.
- **Cost:** Up to four more threads.
