"""The leader is killed between its append of another worker's `stall` and etcd's answer. Right: the job has that event once."""

from _leads_store import *

with Site() as site:
    is_killed = threading.Event()

    def kill_leader():
        site.kill(leader)
        is_killed.set()
        return True

    on_request = lambda data: b'"stall"' in data.lower() and not is_killed.is_set() and kill_leader
    site.kahn("init", "--etcd", Proxy(site.etcd(), on_request).url)
    up = lambda: len(
        json.loads(site.kahn("workers", "--json", check=False).stdout or "{}").get("workers", [])
    )
    # Only the other worker has the memory for the job.
    leader = site.worker(memory="64MiB")
    until(lambda: up() == 1, "the leader is up")
    site.worker()
    until(lambda: up() == 2, "both are up")
    network = site.network(
        {"src": {"kind": "live"}, "out": {"kind": "sink"}}, [("src>out", {"capacity": 100 << 20})]
    )
    site.kahn("submit", network, "--workers", 1)
    assert is_killed.wait(60), "there is no stall"
    until(lambda: up() == 1, "the other worker leads")
    time.sleep(8)
    events = [
        event["event"]
        for event in site.events()
        if "`out`" in json.dumps(event) or event.get("sink") == "out"
    ]
verdict([events.count("stall") > 1 and f"the events are {events}"], f"the events are {events}")
