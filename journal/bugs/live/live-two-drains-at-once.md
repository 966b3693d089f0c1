# Drains that ran at once counted on each other's disks

- **Found by:** An independent tester (a model).
- **How it showed:** Three drains of a night's three holders all exited 0, and its durable samples went with the machines. Two of four stalled a night for good.
- **Cause:** The check of samples counted every holder that answered, also those that the leader had just allowed to leave.
- **Fix:** A drain makes itself known, asks the leader who else is going, and counts those as gone. After its wait it asks again, and starts over if one that it counted on is going.
- **Test:** `tests/bugs/live/two_drains_at_once_leave_the_antennas_without_holders.py`.
- **Cost, and what is left:** Drains that cannot all go may all be refused, and must then be run in turn.
