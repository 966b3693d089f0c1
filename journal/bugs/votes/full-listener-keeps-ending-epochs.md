# A restarted listener with a full disk keeps ending its antenna's epochs

- **Found by:** The holders' simulator, in seed 53, once [another fix](short-return-of-an-antenna-wipes-its-noted-delay.md) had changed the order of its events.
- **How it showed:** The job was `Stuck`. For 27 s one machine began an epoch about once a second, and none of them released a block.
- **Cause:** A listener that is in no epoch makes a change, to be taken back. Its own choice of holders then left it out, since its disk was full. Only one that had held in this life waited before its next try, so this one fenced each new epoch at once.
- **Wrong guess:** That this was the open `a_job_catches_up_in_time_though_holders_keep_filling`. That still fails.
- **Fix:** A machine that has left itself out waits as one that others have left out: until it is well, and longer each time.
- **Test:** `no_seed_breaks_a_promise`, whose seed 53 fails without the fix. No script shows it on real workers.
- **Cost:** Such a listener is taken back at least 2 s later.
