# A replayed dump put samples on other antennas

- **Found by:** A reviewer (a model).
- **How it showed:** With stations in another order than the list's, `observe --array FILE --input DUMP` played each antenna another's samples, and exited 0.
- **Cause:** `kahn dump` names files by station, and `--input` read the number as a place in the list.
- **Fix:** A file goes to the antenna whose station its frames name. A missing or doubled station is refused. Files go by place only if they tell nothing of the array's stations:
  those that an observation wrote, which have the place in that field and say so by their maker's name, and those whose stations are all alike or all foreign.
  Naming dumps by place was the other option. The map knows no places, two arrays can share it, and dumps that exist would have stayed wrong.
- **Cost:** Each file's header is read once more. A dump is still played by place with an array file that has no stations.
- **Test:** `a_stations_file_is_played_for_the_antenna_of_that_station`.
