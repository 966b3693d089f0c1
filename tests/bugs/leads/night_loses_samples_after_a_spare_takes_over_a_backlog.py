"""A live night has a standing backlog between two workers. The worker that reads it is drained, and a spare takes over. The night takes no
more checkpoints, so its antennas' samples are never let go. The disks fill, and samples that every listener heard become gaps.

table (count, 2 MB/s) -> split (fork) -> digest (map) -> fast (sink)
                                      -> pair (zip, with an antenna's tokens) -> slow (sink)
Each of three antennas is also saved. They start 6 s after the job, so the queue before `pair` grows, and stays full. The disks are small, to be quick.
With --kill the worker is killed.

Right: the night has no gap. With --control another worker of the job is drained, which reads no backlog."""

from _leads import *

from _harness.antennas import RATE, SECOND, Antennas

SECONDS = 70

with Cluster() as site:
    ports = [free_port() for _ in range(5)]
    for n, port in enumerate(ports):
        site.start(1, "--listen", f"127.0.0.1:{port}", "--disk", f"disk{n}", "--disk-size", "16MiB")
    inputs = [
        f'{{ position = [{9 * n}, {n * n}, 0], input = {{ kind = "live", sender = "127.0.0.1" }} }}'
        for n in range(3)
    ]
    (site.dir / "array.toml").write_text(
        f"latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nbeams = [{{ ra = 0, dec = 0 }}]\n"
        f"antennas = [{', '.join(inputs)}]\n"
    )
    routes = json.loads(
        site.call("map", "--array", "array.toml", "--lateness", 1, "--spares", 2, "--json").stdout
    )["routes"]
    antennas = Antennas(
        {int(n): [int(it.split(":")[1]) for it in route["listeners"]] for n, route in routes.items()}
    )
    start = int(time.time()) + 7
    processes = {
        "table": {"kind": "count", "size": 1024, "rate": 2000, "group": "a"},
        "split": {"kind": "fork", "group": "a"},
        "digest": {"kind": "map", "group": "a"},
        "fast": {"kind": "sink", "group": "a"},
        "both": {"kind": "fork", "group": "sky"},
        "pair": {"kind": "zip", "group": "b"},
        "slow": {"kind": "sink", "group": "b"},
    }
    channels = [
        "table>split",
        "split.0>digest",
        "digest>fast",
        "split.1>pair.1",
        "pair>slow",
        "sky0>both",
        "both.0>pair.0",
        "both.1>raw0",
    ]
    for n in range(3):
        antenna = {"station": n, "sample_rate": RATE, "start": start, "samples": RATE * SECONDS}
        processes |= {
            f"sky{n}": {"kind": "live", "size": 10_000, "antenna": antenna, "group": "sky"},
            f"raw{n}": {"kind": "sink", "group": "sky"},
        }
        channels += [f"sky{n}>raw{n}"] * (n > 0)
    site.submit("night", processes, channels, "--workers", 4, "--no-balancing", lockstep=True)
    sleep_until(start + 12)
    hosts = {it: site.host("night", it) for it in ("pair", "split", "both")}
    print(hosts, "listeners:", routes["0"]["listeners"])
    assert hosts["pair"] != hosts["split"], "the backlog lies between two workers"
    victim = hosts["split" if CONTROL else "pair"]
    if "--kill" in sys.argv:
        site.workers[victim].kill()
    else:
        site.call("drain", victim)
    while time.time() < start + SECONDS + 5 and (status := site.status("night"))["state"] not in OVER:
        sky = status["live_sources"]["sky1"]
        seconds = {key: round((sky.get(key) or 0) / SECOND) for key in ("durable", "trimmed", "gap_bytes")}
        print(
            f"{time.time() - start:3.0f} s",
            seconds,
            status["state"],
            status["verdict"]["health"],
            status.get("no_checkpoint"),
        )
        time.sleep(6)
    antennas.stop()
    status = site.status("night")
    print(
        [
            (it["event"], it.get("replaced"))
            for it in site.events("night")
            if it["event"] in ("move", "recovery")
        ]
    )
    print("the sender's worst delay:", antennas.worst_delay)
    lost = max(source["gap_bytes"] for source in status["live_sources"].values()) / SECOND
    conclude(
        lost > 1,
        f"the night has lost {lost:.0f} of its {SECONDS} s, though every packet was sent in time",
        "the night has its samples",
    )
