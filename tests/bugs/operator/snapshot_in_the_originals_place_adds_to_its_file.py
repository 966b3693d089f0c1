"""A file system's snapshot of a store is used in the original's place. Right: the file that the original's job writes stays as it is."""

from _operators import verdict
from _snapshots import trial

added = trial(is_beside=False).added
verdict(added and f"the snapshot has added {added} bytes to the original's file", "the file is as it was")
