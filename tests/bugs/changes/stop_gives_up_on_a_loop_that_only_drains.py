"""A loop holds 400 tokens before a slow stage, which takes over 8 s to drain them after a stop. Right: `stop` waits for that, and exits 0."""

from _changes import Cluster, conclude, network

processes = {
    "src": {"kind": "count", "tokens": 420, "group": "a"},
    "pair": {"kind": "zip", "group": "a"},
    "slow": {"kind": "command", "command": ["sh", "-c", "sleep 0.02; cat"], "size": 8, "group": "b"},
    "split": {"kind": "fork"},
    "out": {"kind": "sink"},
}
channels = ["src>pair.0", "pair>slow", "slow>split", "split.0>out"]
channels.append(("split.1>pair.1", {"initial": [0] * 400}))
with Cluster(2, ["--allow-programs"]) as cluster:
    cluster.submit(network("job", processes, channels), "--workers", 2)
    cluster.until(lambda: cluster.saved("job", "out") > 80)
    stop = cluster.run("stop", "job", check=False)
    print(cluster.saved("job", "out") // 8, "tokens;", stop.text)
conclude([f"stop exits {stop.returncode}"] * bool(stop.returncode), "the stop waited for the loop to drain")
