"""`kahn watch` serves a job that a mend gives one process fewer, or a tap more.
Right: it goes on serving, and saved bytes are shown for the stages that are sinks."""

import re
import socket
import subprocess
import time
import urllib.request

from _changes import Cluster, conclude, network


def job(shape):
    processes = {"numbers": {"kind": "count", "rate": 100}, "out": {"kind": "sink"}}
    more, channels = {
        "plain": ({}, ["numbers>out"]),
        "a stage": ({"add": {"kind": "add"}}, ["numbers>add", "add>out"]),
        "a tap": (
            {"fork": {"kind": "fork"}, "copy": {"kind": "sink"}},
            ["numbers>fork", "fork.0>out", "fork.1>copy"],
        ),
    }[shape]
    return network("job", processes | more, channels)


def trial(old, new, sinks):
    with Cluster(2) as cluster:
        cluster.submit(job(old))
        cluster.until(lambda: cluster.saved("job", "out") > 80)
        cluster.until(lambda: cluster.submit(job(new), "--mend", check=False).returncode == 0)
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            port = probe.getsockname()[1]
        watch = cluster.spawn("watch", "--http", port, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        stages, opener = set(), urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(30):
            time.sleep(0.5)
            try:
                text = opener.open(f"http://127.0.0.1:{port}/metrics", timeout=10).read().decode()
                stages = set(re.findall(r'kahn_stage_saved_bytes_total{.*stage="(\w+)"', text))
            except OSError:
                pass
            if stages or watch.poll() is not None:
                break
        story = f"from {old} to {new}: saved bytes are shown for {sorted(stages)}"
        if watch.poll() is not None:
            panic = re.search(r"panicked at (.*\n.*)", watch.stderr.read().decode())
            story = (
                f"from {old} to {new}: watch exits {watch.returncode}: {panic and ' '.join(panic[1].split())}"
            )
        print(story)
        return [] if stages == sinks else [story]


assert not trial("a tap", "a tap", {"out", "copy"}), "the control went wrong"
conclude(
    trial("a stage", "plain", {"out"}) + trial("plain", "a tap", {"out", "copy"}),
    "it serves the right figures",
)
