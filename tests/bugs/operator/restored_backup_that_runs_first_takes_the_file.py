"""A backup is restored beside the original, with another etcd, and runs a job with a `write_file` before the original does.
Right: as docs/files.md says, the copy leaves the file to the original."""

from _copy_first import trial
from _operators import verdict

verdict(trial(has_etcd=True), "the backup left the file to the original")
