"""MinIO runs on an older copy of its drive for 12 s, while etcd is paused, so that no process can ask that. It loses output in
about one run of six. Right: with the newest drive back, nothing that counts as saved is lost."""

import sys

from _older_drive import trial
from _operators import verdict

if failure := trial(is_swapped=False):
    print(f"the control has failed: {failure}")
    sys.exit(2)
verdict(trial(is_swapped=True, pauses_etcd=True), "nothing was lost")
