"""Workers in four failure domains, of which a quarter are spares. The leader's domain is killed during a live night.
The arguments may give a domain's size, `other` to take another, and `silent` to freeze it instead.
Right: no antenna has two listeners in a domain, no frame is lost, and the other workers' run goes on."""

from _live import *

SIZE = int(sys.argv[1]) if sys.argv[1:] else 3
COUNT, STATIONS = 4 * SIZE, range(9 * SIZE)

with Cluster(COUNT, etcd=True, start=False) as cluster:
    for n in range(COUNT):
        cluster.flags[n] += ["--domain", f"rack-{n // SIZE}", "--memory", "256MiB"]
    cluster.start(*range(COUNT))
    cluster.await_workers(COUNT)
    rack = {int(it["address"].split(":")[1]): it["domain"] for it in cluster.members()}
    routes = cluster.map(dict.fromkeys(STATIONS), "--spares", SIZE, "--lateness", 2)
    crowded = [station for station, ports in routes.items() if len({rack[port] for port in ports}) < 3]
    faults = [f"stations {crowded} have two listeners in a domain"] * bool(crowded)
    antennas, start = cluster.antennas(routes), int(time.time()) + 3
    cluster.submit("night", STATIONS, start, None, "--workers", COUNT - SIZE)
    assert comes_true(lambda: cluster.status("night")["sinks"] and cluster.saved_seconds("night") > 5, 90)

    leading = rack[int(cluster.leader().split(":")[1])]
    name = leading if "other" not in sys.argv else next(it for it in rack.values() if it != leading)
    lost = [n for n in range(COUNT) if rack[cluster.ports[n]] == name]
    others = [it["address"] for it in cluster.members() if it["jobs"] and it["domain"] != name]
    struck = time.time()
    cluster.signal(signal.SIGSTOP if "silent" in sys.argv else signal.SIGKILL, *lost)
    seconds = int(struck) - start + 2
    assert comes_true(lambda: cluster.saved_seconds("night") >= seconds, 90), "the night stands still"
    print(f"{name} was lost, and the sky until 1 to 2 s after that was saved in {time.time() - struck:.1f} s")
    print([(it["event"], it.get("paused_ms")) for it in cluster.events("night") if it["event"] != "failure"])

    def has_gone_on():
        """A worker's counters begin anew with each run. An event shows whom a move for slowness has set back."""
        ages = {it["address"]: it["counted_nanoseconds"] / 1e9 for it in cluster.members()}
        moved = {worker for it in cluster.events("night", "move") for worker in it.get("replaced", others)}
        return all(ages.get(worker, 0) > time.time() - struck for worker in others if worker not in moved)

    faults += ["the other workers were restarted"] * (not comes_true(has_gone_on, 10))
    faults += [f"it restarted: {it}" for it in cluster.events("night", "recovery") if "replaced" not in it]
    for station in STATIONS:
        count, zeros, wrong = cluster.judge("night", station, start)
        if count < seconds * FPS or zeros or wrong:
            faults.append(f"station {station} has {len(zeros)} gaps and {len(wrong)} wrong frames in {count}")
verdict("; ".join(faults), "the night lost nothing with a domain")
