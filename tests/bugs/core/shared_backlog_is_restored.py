"""Five branches share a standing backlog of 69 MiB on a worker of 256 MiB with no disk. A checkpoint has it once for each.
Right: one is committed, and after a kill a like worker restores it, within its `--memory`, and finishes the job."""

from _saved_backlogs import *

outlasts_a_kill(standing(1100, 3, branches=5))
