# A feeder waited for an object that the job had freed

- **Found by:** The history check (K117), and then a tester (a model) with a script.
- **How it showed:** A feeder that resumed waited 26 s for an object that MinIO withheld.
- **Cause:** Its comparison looked at the journal's log again only after the read had failed.
- **Fix:** It watches the log during the read. Once those bytes are freed it goes by their checksums, as it would have a moment later.
- **Test:** `known/feeder_waits_for_input_that_is_freed`.
- **Cost:** A difference in bytes that are freed during the read is named by its stretch, and not by its byte.
- **Left:** The history check still excuses a stall that names a withheld object, since the feeder waits until the bytes are freed.
