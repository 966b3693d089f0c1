"""One worker of a paced job is killed, and one spare takes over. Another worker puts small objects in the store for the rest. It is held up
for 0.2 s, and its link then loses half of its packets for 0.5 s. So several of the spare's saves share an object, and are logged apart.
`kahn export --free` runs in between, and deletes the object. The later saves are then logged, and are gone.

Right: all that `status` calls saved can be exported. With --control the same faults and export come 5 s after the spare has taken over.
It needs `nft`, and a network namespace of its own."""

import itertools

from _leads import *

TRIES = 4 if CONTROL else 16
LOSS = "table ip loss {\nchain out { type filter hook input priority 0;\ntcp sport %s numgen random mod 2 0 drop\n}\n}\n"

with Cluster() as site:
    site.env["KAHN_NO_SHARED_MEMORY"] = "1"
    site.start(1, memory="128MiB")
    leader = site.leader()
    site.start(2, memory="256MiB")
    processes = {
        "numbers": {"kind": "count", "rate": 2000, "group": "a"},
        "out": {"kind": "sink", "group": "a"},
    }
    # Checkpoints of a wider job are further apart. These processes are idle.
    channels = ["numbers>out"]
    for group, length in ("a", 7000), ("b", 5000):
        idle = [f"quiet_{group}", *(f"idle_{group}{n}" for n in range(length)), f"none_{group}"]
        processes |= {name: {"kind": "add", "group": group} for name in idle}
        processes |= {
            idle[0]: {"kind": "count", "rate": 0.001, "group": group},
            idle[-1]: {"kind": "sink", "group": group},
        }
        channels += itertools.pairwise(idle)
    site.submit("job", processes, channels, "--workers", 2)
    archive, wrong, store = site.dir / "archive", None, Path(site.store)
    until(lambda: site.saved("job"), 30, "the job saves")
    # The store's files are looked at only to time the faults.
    early_objects = lambda: set(store.glob("objects/jobs/*/output/*-0/*"))
    checkpoints = lambda: set(store.glob("objects/jobs/*/checkpoints/*"))

    time.sleep(5)
    attempt = 0
    while attempt < TRIES:
        site.start(1, memory="256MiB")
        workers, victim = site.status("job")["workers"], site.host("job", "out")
        assert leader not in workers
        for _ in range(2):
            seen = checkpoints()
            comes_true(lambda: checkpoints() - seen, 6, 0.02)
            time.sleep(0.5)
        seen = early_objects()
        end(site.workers[victim])
        comes_true(lambda: early_objects() - seen, 3, 0.002)
        listed = json.loads(site.ask("workers", "--json").stdout)["workers"]
        gathering = next(it["address"] for it in listed if it["is_gatherer"])
        if gathering not in set(workers) - {victim}:
            print("this try does not count, since the job's other worker does not gather")
            time.sleep(5)
            continue
        attempt, gatherer = attempt + 1, site.workers[gathering]
        time.sleep(5 if CONTROL else 0)
        gatherer.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        site.execute("nft", "-f", "-", input=(LOSS % gathering.split(":")[1]).encode())
        gatherer.send_signal(signal.SIGCONT)
        repair = threading.Timer(0.5, site.execute, ("nft", "delete", "table", "ip", "loss"))
        repair.start()
        while repair.is_alive():
            site.ask("export", "job", archive, "--free", "--sink", "out")
        time.sleep(1.5)
        tokens = site.saved("job") // 8
        second = site.ask("export", "job", archive, "--free", "--sink", "out", timeout=150)
        if not (archive / "out.bin").read_bytes().startswith(counted(tokens)):
            wrong = f"saved output is gone: `out` has saved {8 * tokens} bytes, but: {' '.join(second.said.split())}"
            break
    print(
        [
            (it["event"], len(it.get("replaced", [])))
            for it in site.events("job")
            if it["event"] in ("move", "recovery")
        ]
    )
    print(f"after {attempt} tries")
    verdict(wrong, "all saved output was exported")
