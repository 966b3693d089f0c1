"""A `merge` takes an endless `count` before its live input, whose values are far higher. Right: `stop` ends, and that input is used."""

from _changes import Cluster, conclude, network, values

processes = {
    "src": {"kind": "live"},
    "low": {"kind": "count", "rate": 100},
    "both": {"kind": "merge"},
    "out": {"kind": "sink"},
}
with Cluster(1) as cluster:
    cluster.submit(network("job", processes, ["src>both.0", "low>both.1", "both>out"]))
    cluster.run("feed", "job", "src", "--keep-open", input=b"\x7f" * 80)
    cluster.until(lambda: cluster.saved("job", "out"))
    cluster.run("stop", "job", timeout=60)
    used = int(sum(values(cluster.cat("job", "out")) > 1 << 60))
conclude([f"{used} of 10 tokens were used"] * (used != 10), "the stop ended, and all input was used")
