# `rm` deleted nothing if etcd's logs took over 5 s to read

- **Found by:** An independent tester (a model), given [the fix that caused it](operator-deletions-outrun-the-logs-copy.md) to break.
- **How it showed:** With 600 kB of logs and a link of 75 kB/s, `rm` exited 1 every time, while other commands were quick.
- **Cause:** Every deletion waits for a copy of the logs. They are read in one call, which had the 5 s of any other, and was repeated every 0.5 s on the same link.
- **Fix:** That call goes to one member at a time, and is given up only after 5 s of silence, or an hour. A short call before it finds a member that answers. A leader, `export --free` and `init --restored` use it too.
  Pages at one revision were dropped, since every trim of a log compacts that revision away. Pages at several revisions could hold half of a log that is being removed.
- **Test:** `tests/bugs/operator/rm_over_a_slow_link_to_etcd_deletes_nothing.py`.
- **Cost:** One more small call for each copy. A member that falls silent between the two calls delays that copy by 5 s.
