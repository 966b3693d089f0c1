# Checks that changed when relays became the default

| check | change | why |
| --- | --- | --- |
| `core/broken_connections_move_work` | Its second trial no longer sets `KAHN_RELAYS` | The switch is gone |
| `nights/stand_in_without_etcd_fills_its_disk_and_stops_the_night`, `nights/leader_without_s3_keeps_the_lead_and_the_night_loses_samples` | Their cuts let dials through, and drop all else | A relay bridges the old cuts, so both would have passed without their fixes. `nights/silent_paths_stop_the_night` has those cuts now |
| the simulator's drawn faults | A third of the cuts last 16 to 90 s. There is one more kind, `SilentPairs`, which may cost no run | Links last 16 and 60 s, and no drawn cut had broken one since. The other cuts are those that no relay bridges, and keep their checks |

A tester (a model) who did not write them read the three changes. The first is as strict. The second keeps each script's fault, a worker that cannot reach a server, and its limits; the tester did not see them fail without their fixes.
The third is stricter. It also shifts every seed's faults, so old seeds no longer replay old cases.
