"""A cancelled job can be mended, also if its checkpoint has a stage behind what an ended branch has read."""

from _core import Cluster, verdict
from _ended_branch import mend

with Cluster() as cluster:
    cluster.worker()
    mended = mend(cluster, "trial", True)
verdict(mended.returncode == 0, mended.stderr)
