"""An array file names workers of 512 MiB as the listeners of 20 antennas of 5 MB/s, which `map` refuses.
Right: `observe` refuses it too, and leaves the cluster without a map. Control: two antennas."""

import _live
from _live import Cluster, verdict

_live.RATE = 2_500_000

with Cluster(3) as cluster:

    def observe(antennas):
        file = cluster.array_file({station: [0, 1, 2] for station in range(antennas)})
        return cluster.kahn("observe", "--array", file, "--name", f"n{antennas}", "--submit", check=False)

    said, has_map = observe(20).stderr.decode(), cluster.kahn("map", check=False).returncode == 0
    wrong = ("would need" not in said or has_map) and "the workers were given more than they set aside"
    assert observe(2).returncode == 0, "the control failed"
verdict(wrong, "it was refused")
