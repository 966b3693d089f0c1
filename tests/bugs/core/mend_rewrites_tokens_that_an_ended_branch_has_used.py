"""A mend changes a stage's stream from one token on, the same for all of its readers, also if one of them has ended.
If it is refused, the job must go on as it was. In the control the job is mended while it runs, and not after `cancel`."""

from _core import Cluster, verdict
from _ended_branch import mend, network, unlike_pairs

with Cluster() as cluster:
    cluster.worker()
    assert mend(cluster, "control", False).returncode == 0, "the control failed"
    assert unlike_pairs(cluster, "control") == 0, "the control failed"
    if (mended := mend(cluster, "trial", True)).returncode:
        assert "its reader has ended" in mended.stderr, mended.stderr
        assert cluster.submit(network("trial", 0)).returncode == 0
    unlike = unlike_pairs(cluster, "trial")
verdict(unlike == 0, f"{unlike} tokens came out of one fork with two values")
