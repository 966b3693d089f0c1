# A holder with a full disk was not replaced

Found by a tester (a model), at 36bdd967.

- **How it showed:** A stand-in without etcd freed nothing, and stopped the night. A small disk cost gaps beside an empty spare, which was a known issue.
- **Cause:** The owner waited for room, whatever other machines had.
- **Fix:** A greeting tells of room. An owner that waits for a full disk has it replaced if a machine with ample room answers, and full ones are chosen last. So no epoch is begun when all are full.
- **A bug in the first fix,** found by another tester (a model): with every listener full and three spares, holders changed for ever, since a change keeps one listener. The last listener among the holders is now not replaced (`full_listeners_do_not_take_turns_beside_spares_with_room`).
- **Tests:** `a_spare_replaces_a_holder_whose_disk_is_too_small`, `a_stand_in_that_frees_nothing_is_replaced`; `nights/stand_in_without_etcd_fills_its_disk_and_stops_the_night`, `known/one_small_disk_costs_gaps_beside_an_empty_spare`.
- **Cost:** A changed message.
