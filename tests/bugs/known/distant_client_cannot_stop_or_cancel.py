"""A job saves output while a client whose round trip to etcd is long runs `cancel` or `stop`. Right: each is done within 90 s, as it is
from 100 ms, and from 900 ms while no worker is up."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from _known import *

LIMIT = 90
TRIALS = [
    ("cancel", 0.1, "busy"),
    ("cancel", 0.9, "no worker"),
    ("cancel", 0.35, "busy"),
    ("cancel", 0.45, "busy"),
    ("stop", 0.6, "busy"),
    ("cancel", 0.6, "quiet"),
]


class Near(Proxy):
    """Delays only the connections that are made while `distance` is set."""

    distance = 0

    async def join(self, near, to_near):
        await Proxy.join(self.far if self.distance else self, near, to_near)


def trial(site, case):
    command, round_trip, kind = case
    store, etcd = site.dir / "store", Etcd(site).start()
    proxy = Near(port := int(etcd.url.rsplit(":", 1)[1]))
    proxy.far = Proxy(port, delay=round_trip / 2)
    site.kahn(store, "init", "--etcd", proxy.url)
    workers = site.workers(store, 2)
    processes = {
        f"source{n}": {"kind": "count", "rate": 1000} if kind != "quiet" else {"kind": "live"}
        for n in range(2)
    }
    processes |= {f"out{n}": {"kind": "sink"} for n in range(2)}
    site.kahn(
        store,
        "submit",
        site.network("j", processes, [(f"source{n}", f"out{n}") for n in range(2)]),
        "--workers",
        2,
    )
    until(lambda: site.status(store, "j")["state"] == "running", 30, "the job runs")
    time.sleep(3)
    site.kill(*workers * (kind == "no worker"))
    proxy.distance, began = round_trip, time.time()
    done = site.kahn(store, command, "j", check=False, timeout=LIMIT, env={"KAHN_LOG": "warn"})
    took, proxy.distance = time.time() - began, 0
    state = site.status(store, "j")["state"]
    print(
        f"{command} from {round_trip * 1000:.0f} ms, {kind}: exit {done.returncode} after {took:.1f} s, job {state}; {done.said[-200:]!r}"
    )
    return done.returncode == 0 and state in ("cancelled", "finished")


with ExitStack() as stack, ThreadPoolExecutor(len(TRIALS)) as pool:
    found = list(pool.map(trial, [stack.enter_context(Site()) for _ in TRIALS], TRIALS))
assert all(found[:2]), "a control fails too"
stuck = [
    f"{command} from {round_trip * 1000:.0f} ms ({kind})"
    for (command, round_trip, kind), is_done in zip(TRIALS, found)
    if not is_done
]
verdict(stuck and f"not done in {LIMIT} s: {', '.join(stuck)}", "every command was done")
