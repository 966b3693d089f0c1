"""A cancelled job's checkpoint has a stage behind what an ended branch has read. Right: a mend of that stage is refused with
advice, or takes effect beyond that. Either way both branches get the same tokens."""

from _core import Cluster, verdict
from _ended_branch import mend, network, unlike_pairs

with Cluster() as cluster:
    cluster.worker()
    mended = mend(cluster, "trial", True)
    is_refused = mended.returncode == 2 and "let the job run until" in mended.stderr
    assert not is_refused or cluster.submit(network("trial", 0)).returncode == 0
    unlike = unlike_pairs(cluster, "trial")
verdict(
    (is_refused or mended.returncode == 0) and unlike == 0, f"{unlike} pairs differ: {mended.stderr.strip()}"
)
