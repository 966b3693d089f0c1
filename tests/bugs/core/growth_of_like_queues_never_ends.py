"""A fork feeds a zip along eight branches that must each hold a backlog, on a worker of 256 MiB. Within a minute the job must
finish if the backlog fits (in memory or on --disk), and be reported as out of memory if it cannot, as it is with one branch."""

from _core import *


def trial(label, branches, size, mebibytes, disk, want):
    n, skip = Net(), (mebibytes << 20) // size
    n.p("numbers", "count", tokens=skip + 10, size=size)
    n.p("split", "fork")
    n.p("later", "slice", skip=skip)
    n.p("pair", "zip")
    n.p("out", "sink")
    n.chain("numbers", "split", "later", "pair", "out")
    for i in range(1, branches + 1):
        n.c(f"split.{i}", f"pair.{i}")
    with Cluster() as c:
        c.worker("256MiB", disk=disk)
        began = time.time()
        c.submit(n, "--workers", 1)
        s = c.wait(timeout=60)
        events = c.events()
        grows = [e for e in events if e["event"] == "grow"]
        last = [(e["from"], e["to"]) for e in grows if e["channel"] == grows[-1]["channel"]][-3:]
        print(
            f"{label}: {s['state']} ({s['verdict']['health']}) after {time.time() - began:.0f} s, {s['sinks']['out']['saved_bytes']} bytes saved,",
            f"peak {max(c.peaks()) >> 20} MiB, {len(grows)} growths, {len(events) - len(grows)} other events; one queue's last growths: {last}",
            flush=True,
        )
        return s["state"] == want


assert trial("control, one branch of 1,000 MiB", 1, 8, 1000, False, "out_of_memory")
assert trial("control, one branch of 320 MiB with --disk", 1, 8, 320, True, "finished")
results = [
    trial("eight branches of 1,000 MiB", 8, 8, 1000, False, "out_of_memory"),
    trial("eight branches of 40 MiB with --disk", 8, 8, 40, True, "finished"),
    trial("eight branches that share 90 MiB", 8, 1024, 90, False, "finished"),
]
verdict(all(results), f"{results.count(False)} of 3 jobs neither finished nor were reported within 60 s")
