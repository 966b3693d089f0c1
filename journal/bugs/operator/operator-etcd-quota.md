# etcd at its quota stayed full until an operator ran three of its commands

- **Found by:** The project's own notes (K50).
- **How it showed:** Even once the keys that filled it were gone, jobs stayed paused, and `cancel` failed.
- **Cause:** etcd keeps history, never shrinks its file, and keeps its alarm until told otherwise.
- **Fix:** A process that is refused for space compacts, defragments each member that would shrink by a tenth, and disarms that one alarm. No key is deleted, and an etcd that is still too large raises it again.
- **Test:** `tests/bugs/operator/etcd_at_its_quota_needs_its_own_tools.py`.
- **Cost and limits:** A member answers no reads while it is rewritten. It needs etcd's role `root`, if there are users. Keys that really fill the quota need a larger one.
