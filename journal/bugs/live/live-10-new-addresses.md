# A night on new addresses released nothing for ten minutes

Found by an independent tester (a model). The workers came up at other addresses, with a new map.

**Cause.** The change waited 600 s for addresses that were in no map.

**Fix.** Disks are found at their new addresses. With new disks, the night begins at the present after 5 s, and the old stretch is left in doubt.

**Test.** `tests/bugs/live/night_on_other_addresses_waits_ten_minutes.py`.
