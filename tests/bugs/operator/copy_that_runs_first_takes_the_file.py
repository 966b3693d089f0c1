"""A copy of a directory store runs a job with a `write_file` before the original does.
Right: as docs/files.md says, the copy leaves the file to the original, until it is told to take over."""

from _copy_first import trial
from _operators import verdict

verdict(trial(has_etcd=False), "the copy left the file to the original")
