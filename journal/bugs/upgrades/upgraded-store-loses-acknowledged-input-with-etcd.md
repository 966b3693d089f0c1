# An upgraded store loses acknowledged input with etcd

- **Found by:** A tester (a model), by reading where the log is copied.
- **How it showed:** 36bdd967 had acknowledged input for a cancelled job. The cluster was upgraded, with `kahn init` and a worker, and ran idle. This build's `status` showed the input as durable and `confirmed`. Only etcd was then lost, and an older snapshot put back. `init --restored --take-over` exited 0, and the input was gone. One command that changes anything, after the upgrade, prevents that.
- **Promise:** "`--restored` catches up from the log's copy among the objects, however old the snapshot is. The copy has all that a command or `feed --acks` has acknowledged" (docs/backups.md). The earlier release promised less, and the steps of an upgrade don't say when this one's promise begins.
- **Cause:** Earlier releases copied the log only before a deletion. This one also copies it after its own commands, but neither `init` nor a worker's start does, so the copy stays as the earlier release left it.
- **Test:** `tests/bugs/upgrades/upgraded_store_loses_acknowledged_input_with_etcd.py`.
- **Fix:** `kahn init` copies the logs of a store that is in use, and is now a step of every upgrade with etcd.
- **Not built:** A copy by each new leader, which would need no step. It would add a whole copy to every election.
- **Cost:** One whole copy for each such `init`. If that fails, `init` warns.
