"""A file system's snapshot of a store is used in the original's place, where nothing can tell them apart. Right: its job goes on with the
file. The original's, when that is back and has other bytes to write, fails and changes nothing."""

from _operators import verdict
from _snapshots import bytes_added_by_snapshot

added = bytes_added_by_snapshot(is_beside=False)
verdict(added != 8000 and f"the snapshot has added {added} bytes of 8000", "the file has one history")
