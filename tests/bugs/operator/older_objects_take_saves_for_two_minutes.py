"""MinIO is restarted on an older copy of its drive while a job runs and is fed. New commands refuse it, and say to put the newest back. But the
running workers and the feeder do not wait: for two minutes they go on saving output and acknowledging input, into the wrong drive.
Once the newest is back, as advised, those bytes are gone, and nothing says that the objects are older than the log.
Right: as docs/backups.md says, running processes wait, and with the newest back all goes on with no command and nothing lost."""

import sys

from _older_drive import trial
from _operators import verdict

if failure := trial(is_swapped=False):
    print(f"the control has failed: {failure}")
    sys.exit(2)
verdict(trial(is_swapped=True), "nothing was lost")
