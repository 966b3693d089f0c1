"""Live jobs spill, are steered, are mended and have their output moved out, with a worker lost during each."""

import json
import shutil
import subprocess
import time
from array import array
from pathlib import Path

from ..cluster import Server
from ..evidence import Evidence, Findings
from ..hosts import Hosts
from ..workload import KIB, Job
from .site import Feeder, Site, comes_true

WORKERS, TOKENS, LAG, HELD_BYTES = 2, 4000, 2000, 128 * KIB


def night() -> Job:
    """`out` gets each number that is fed, and `check` a large token for each, joined with a later one."""
    job = Job("night", seconds=0, rate=0, workers=WORKERS, fed=array("Q", range(TOKENS)).tobytes())
    job.add("antenna", "live", 0, size=8)
    job.add("split", "fork", 0)
    job.add("late", "slice", 0, skip=LAG)
    job.add("large", "map", 0, size=HELD_BYTES)
    job.add("again", "fork", 0)
    job.add("small", "map", 0)
    job.add("join", "zip", 1)
    job.add("check", "sink", 1)
    job.add("scale", "map", 1)
    job.add("copy", "fork", 1)
    job.add("out", "sink", 0)
    job.add("tap", "tail", 1, bytes=800)
    job.connect("antenna->split", "split.0->large", "large->again", "again.0->small", "small->late")
    job.connect("late->join.0", "again.1->join.1", "join->check")
    job.connect("split.1->scale", "scale->copy", "copy.0->out", "copy.1->tap")
    return job


def a_changing_night_loses_nothing(kahn: str, hosts: Hosts, folder: Path) -> Findings:
    site = Site(kahn, hosts, folder, night())
    addresses = [hosts.add(1 + number) for number in range(WORKERS)]

    def worker(host: str) -> Server:
        flags = ["--threads", "1", "--memory", "64MiB", "--disk", str(folder / host)]
        return site.serve(host, "worker", "--listen", f"{host}:0", *flags)

    def lose(number: int) -> None:
        workers[number].kill()
        shutil.rmtree(folder / addresses[number], ignore_errors=True)
        workers[number].start()

    def during_a_loss(number: int, *words: str) -> Evidence:
        command = subprocess.Popen(site.line(*words), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        time.sleep(0.05)
        lose(number)
        errors = command.communicate(timeout=90)[1]
        return Evidence(command.returncode == 0, f"`{words[0]}` failed: {errors!r}")

    def feed_until(tokens: int) -> Evidence:
        feeder.send(8 * tokens)
        return Evidence(comes_true(lambda: site.saved_bytes() == 8 * tokens), f"stuck: {site.status()}")

    workers = [worker(host) for host in addresses]
    site.submit(WORKERS)
    feeder = Feeder(site)
    yield feed_until(1500)
    yield Evidence(comes_true(lambda: site.status().get("spill")), "the backlog is not on disk")
    lose(1)
    yield during_a_loss(0, "set", "night", "scale", "add=7")
    yield feed_until(2500)
    yield during_a_loss(1, "export", "night", str(folder / "moved"), "--free")

    feeder.send(8 * TOKENS)
    feeder.pipe.close()
    yield site.reaches("finished")
    site.ask("export", str(folder / "moved"), "--free")
    at = site.status()["changes"][0]["at"]
    right = array("Q", (value + 7 * (value >= at) for value in range(TOKENS))).tobytes()
    yield Evidence(1500 <= at <= 2500, f"the change was made at {at}")
    yield Evidence((folder / "moved/out.bin").read_bytes() == right, "the output that was moved is wrong")
    tap = site.ask("cat", "tap").stdout
    yield Evidence(800 <= len(tap) < len(right) and right.endswith(tap), f"the tail has {len(tap)} bytes")
    (folder / "fed").write_bytes(site.job.fed)
    reference = [kahn, "reference", str(folder / "network.json"), str(folder / "right")]
    subprocess.run([*reference, "--feed", f"antenna={folder / 'fed'}"], check=True)
    joined = [(folder / name / "check.bin").read_bytes() for name in ("moved", "right")]
    yield Evidence(joined[0] == joined[1], "what came through the disk is wrong")

    # A job with a backlog on disk cannot stand still, so another is mended.
    site = Site(kahn, hosts, folder, mended(1))
    site.submit(WORKERS)
    feeder = Feeder(site)
    yield feed_until(1000)
    (folder / "mended.json").write_text(json.dumps(mended(3).network))
    yield during_a_loss(0, "submit", str(folder / "mended.json"), "--mend")
    lose(1)
    yield feed_until(TOKENS)
    feeder.pipe.close()
    yield site.reaches("finished")
    right = array("Q", (value * (3 if value >= 1000 else 1) for value in range(TOKENS))).tobytes()
    yield Evidence(site.ask("cat", "out").stdout == right, "the mended job's output is wrong")


def mended(factor: int) -> Job:
    job = Job("mended", seconds=0, rate=0, workers=WORKERS, fed=array("Q", range(TOKENS)).tobytes())
    job.add("antenna", "live", 0, size=8)
    job.add("scale", "map", 1, mul=factor)
    job.add("out", "sink", 0)
    job.connect("antenna->scale", "scale->out")
    return job
