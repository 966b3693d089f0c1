# An old backup takes the running original's log, if etcd has had a new address since

- **Found by:** A tester (a model), by reading; then shown with a script.
- **How it showed:** After a backup, the store's etcd got another address. `init --restored --etcd PRESENT` on the backup, with no `--take-over`, exited 0 and called it "a copy".
  The original's worker exited 1, and the original was refused as a copy of its own backup.
- **Promise:** "A copy never changes the original". Without `--take-over`, "a store in another place doesn't get the original's etcd" (docs/backups.md). The changelog says that this exits 2.
- **Cause:** `refuse_originals_etcd` (crates/store/src/namesakes.rs) takes an etcd for the copy's own unless it answers at the URLs in the backup's descriptor. Those are dead, so it returns at once.
  It looks neither at the original's descriptor, which is in sight and names this etcd, nor at whether marks are being made elsewhere.
- **Fix:** etcd records the URLs that its store has for it, with the store's place. An etcd that answers at those is the original's too. An earlier release's store gets that record from its next writer.
- **Test:** `tests/bugs/upkeep/old_backup_takes_the_originals_log_at_its_new_address.py`.
- **Cost** (by reading, not timed): etcd gains the key `urls` for each store, and a restore tries those addresses too.
