"""A live observation of df82f81 is killed with all its workers, and the cluster is upgraded while the antennas go on sending.
Right: it finishes with today's solver, and the antennas have weight again after the outage.
$OLD is the binary of df82f81."""

import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "live"))
import _live
from _live import RATE, Cluster, comes_true, json, verdict

NEW, _live.KAHN = _live.KAHN, os.environ["OLD"]
ANTENNAS, CHANNELS, BLOCKS = 3, 64, 28

with Cluster(3) as cluster:
    rows = "".join(f"{9 * number},0,0,127.0.0.1\n" for number in range(ANTENNAS))
    (cluster.folder / "antennas.csv").write_text(f"east,north,up,sender\n{rows}")
    array = cluster.folder / "array.toml"
    array.write_text(
        f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nchannels = {CHANNELS}\n"
        'beams = [{ ra = 0, dec = 0 }]\nantennas = "antennas.csv"\n'
    )
    routes = json.loads(cluster.kahn("map", "--array", array, "--json").stdout)["routes"]
    cluster.antennas({int(n): [int(it.split(":")[1]) for it in routes[n]["listeners"]] for n in routes})
    time.sleep(1)
    flags = f"--name night --seconds {BLOCKS * 65_536 / RATE} --integration 2 --submit"
    cluster.kahn("observe", "--array", array, *flags.split())
    saved = lambda: cluster.status("night")["sinks"]["weights_0"]["saved_bytes"] // (ANTENNAS * CHANNELS)
    assert comes_true(lambda: saved() >= 6, 60), "the night saves nothing"
    cluster.kill(0, 1, 2)
    before = cluster.kahn("cat", "night", "weights_0").stdout

    _live.KAHN = NEW
    cluster.start(0, 1, 2)
    if not cluster.reaches("night", "finished", 80):
        verdict(f"it is {cluster.status('night')['state']}: {cluster.status('night').get('cause')}", "")
    weights = cluster.kahn("cat", "night", "weights_0").stdout
    changes = {change["processes"]: change["at"] for change in cluster.status("night")["changes"]}
    shares = [sum(weights[at:][: ANTENNAS * CHANNELS]) for at in range(0, len(weights), ANTENNAS * CHANNELS)]
    print(f"upgraded at {changes}; weights by block: {shares}")
    is_whole = (
        weights.startswith(before) and len(shares) == BLOCKS and min(shares[-3:]) >= min(shares[1:5]) / 2 > 0
    )
    verdict(not (is_whole and "solver_*" in changes) and "the night is not whole", "it goes on")
