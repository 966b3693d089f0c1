"""A large worker with two jobs is drained. The small one that is left has room for either job, but not for both.
Right: `drain` exits 1 and changes nothing, or both jobs go on."""

import json

from _operators import KAHN, Site, until, verdict


def trial(site, store, jobs):
    start = lambda memory: site.start(KAHN, "worker", "--store", store, "--threads", 1, "--memory", memory)
    listed = lambda: json.loads(site.kahn(store, "workers", "--json").stdout)["workers"]
    processes = {
        "src": {"kind": "count", "size": "22MiB", "rate": 3},
        "first": {"kind": "map"},
        "out": {"kind": "sink"},
    }
    for job in jobs:
        site.kahn(
            store,
            "submit",
            site.network(job, processes, [("src", "first"), ("first", "out")]),
            "--workers",
            1,
        )
    large = start("1GiB")
    until(lambda: all(site.saved(store, job) for job in jobs), 60, "the jobs run")
    address, small = listed()[0]["address"], start("128MiB")
    until(lambda: len(listed()) == 2, 60, "the small worker joins")
    drain = site.kahn(store, "drain", address, check=False)
    before = {job: site.saved(store, job) for job in jobs}
    still = lambda: [job for job in jobs if site.saved(store, job) < before[job] + 80]
    try:
        until(lambda: not still(), 20, "the jobs go on")
    except TimeoutError:
        pass
    causes = [f"job {job} stands still: {site.status(store, job)['cause']}" for job in still()]
    site.kill(large, small)
    story = "; ".join([f"drain exits {drain.returncode}", *causes])
    print(f"{store}: {story}")
    return story if causes else None


with Site() as site:
    assert not trial(site, "control", ["a"])
    wrong = trial(site, "store", ["a", "b"])
verdict(wrong, "the drain stopped no job")
