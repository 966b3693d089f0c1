# Holders that a map had dropped gave a job other samples than its replay

Found by a developer (a model), by reading (K25). Only the simulator has shown it.

- **How it showed:** An antenna's three holders were cut off from the others and from the map, which then dropped them. They went on releasing blocks to a job that still reached them. The new holders sealed the same blocks with other gaps.
- **Cause:** The next epoch took holders that the map had dropped for stopped. A reader that is given blocks never reads the station's log again.
- **Fix:** A job's reads already hold a lease on the map's log. Its reader now starts afresh with each map, and takes nothing from after the map's date from an epoch none of whose holders that names (`Reader::by_plan`).
  If those holders are silent, the next epoch begins one lease later, and the stretch before it is in doubt.
- **Rejected:** A lease for the owners, which would stop all release while etcd is down. Fencing by the reader, which may come after the old holders have passed the next epoch's start.
- **Test:** The drill `what_holders_release_after_a_map_has_dropped_them_unheard_never_changes`. Its job now follows the map as a real one does.
- **Cost:** Mapping an antenna away from three silent holders takes 2.2 s longer, or 10 ms for each worker, and that much more is in doubt. After a new map, readers read their stations' logs once more.
- **Left:** The map's date is that of the machine that made it. If that is seconds ahead of the antennas, so much is unguarded.
