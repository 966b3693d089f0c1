"""Nothing is killed. For 40 s the link between a job's two workers resets their connections now and then, as a firewall that restarts
does. Right: the job at worst pauses, and saves again after the repair, as it does if the link drops packets instead.
It needs root, `unshare`, `nsenter`, `ip` and `nft`, and changes only network namespaces of its own."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from _known import *

# What the link does, for how long, with how long between, and the seconds that a stage takes for each token.
TRIALS = [("drop", 4, 2.3, 5), ("reject with tcp reset", 0.7, 2.3, 5), ("reject with tcp reset", 0.7, 0.3, 0)]


def namespace(site):
    holder = site.start("unshare", "-n", "sleep", 300)
    until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        10,
        "a namespace",
    )
    return ["nsenter", "-t", holder.pid, "-n"]


def network(site, seconds):
    """Two groups whose large tokens don't fit on one worker, so the job needs both."""
    processes, channels = {}, []
    for group in "ab":
        work = (
            {
                "kind": "command",
                "command": ["sh", "-c", f"sleep {seconds}; cat"],
                "memory": "8MiB",
                "size": "1KiB",
            }
            if seconds
            else {"kind": "add"}
        )
        for name, kinds in (
            ("small", [{"kind": "count", "rate": 10}, work, {"kind": "sink"}]),
            (
                "large",
                [
                    {"kind": "count", "tokens": 0, "size": 8 << 20},
                    *[{"kind": "map", "size": 8 << 20}] * 4,
                    {"kind": "sink"},
                ],
            ),
        ):
            chain = [f"{name}_{group}{n}" for n in range(len(kinds))]
            processes |= {name: kind | {"group": group} for name, kind in zip(chain, kinds)}
            channels += itertools.pairwise(chain)
    return site.network("j", processes, channels)


def trial(site, case):
    action, broken, whole, seconds = case
    store, sides = site.dir / "store", [namespace(site), namespace(site)]
    site.run(
        *sides[0], "ip", "link", "add", "wire", "type", "veth", "peer", "name", "wire", "netns", sides[1][2]
    )
    for number, side in enumerate(sides, 1):
        site.run(
            *side,
            "sh",
            "-c",
            f"ip addr add 10.77.0.{number}/24 dev wire && ip link set wire up && ip link set lo up",
        )
    workers = [
        site.start(
            *side,
            KAHN,
            "worker",
            "--store",
            store,
            "--threads",
            1,
            "--memory",
            "220MiB",
            "--allow-programs",
            "--listen",
            f"10.77.0.{number}:7400",
        )
        for number, side in enumerate(sides, 1)
    ]
    ask = lambda *words: site.run(*sides[0], KAHN, *words, "--store", store).stdout
    status = lambda: json.loads(ask("status", "j", "--json"))
    [address(worker) for worker in workers]
    ask("submit", network(site, seconds), "--workers", 2)
    until(lambda: total(status()), 40, "output")
    end = time.time() + 40
    while time.time() < end:
        site.run(
            *sides[0],
            "nft",
            "add table ip f; add chain ip f i { type filter hook input priority 0; }; add chain ip f o { type filter hook output priority 0; }; "
            f"add rule ip f i iifname wire meta l4proto tcp {action}; add rule ip f o oifname wire tcp flags & rst == 0 {action}",
        )
        time.sleep(broken)
        site.run(*sides[0], "nft", "delete table ip f")
        time.sleep(whole)
    saved, end = total(status()), time.time() + 60
    while total(now := status()) == saved and now["state"] != "failed" and time.time() < end:
        time.sleep(0.3)
    assert all(worker.poll() is None for worker in workers), "a worker has ended"
    print(
        f"{action} for {broken} s in every {broken + whole:.1f}, with firings of {seconds} s: {now['state']}; {now['cause']}"
    )
    return total(now) > saved and now["state"] != "failed"


with ExitStack() as stack, ThreadPoolExecutor() as pool:
    control, *tried = pool.map(trial, [stack.enter_context(Site()) for _ in TRIALS], TRIALS)
assert control, "the control fails too"
verdict(
    not all(tried)
    and f"a flapping link stopped {tried.count(False)} of {len(tried)} jobs for good, with no worker dead",
    "the jobs went on",
)
