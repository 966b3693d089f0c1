"""A job's stage takes 5 s for each token, and harms nothing. Its worker is killed from outside and replaced, five times, a second after
the job is running again. Right: the job then saves output by itself, as it does after four kills."""

from concurrent.futures import ThreadPoolExecutor

from _known import *

processes = {
    "source": {"kind": "count"},
    "slow": {"kind": "command", "command": ["sh", "-c", "sleep 5; cat"]},
    "out": {"kind": "sink"},
}


def trial(site, kills):
    store, workers = site.dir / "store", {}

    def start():
        [worker] = site.workers(store, 1, "--allow-programs")
        workers[address(worker)] = worker
        until(
            lambda: address(worker) in [member["address"] for member in members(site, store)],
            30,
            "a worker joins",
        )

    def settled():
        status = site.status(store, "j")
        return (
            status["state"] == "failed"
            or status["state"] == "running"
            and workers[status["workers"][0]].poll() is None
        ) and status

    for _ in range(3):
        start()
    site.kahn(
        store, "submit", site.network("j", processes, [("source", "slow"), ("slow", "out")]), "--workers", 1
    )
    for _ in range(kills):
        if (status := until(settled, 60, "the job runs"))["state"] == "failed":
            break
        time.sleep(1)
        site.kill(workers[status["workers"][0]])
        start()
    end = time.time() + 90
    while not total(status := site.status(store, "j")) and status["state"] != "failed" and time.time() < end:
        time.sleep(0.3)
    print(f"{kills} kills: {status['state']}, {total(status)} bytes saved; {status['cause']}")
    return total(status) > 0 and status["state"] != "failed"


with Site() as a, Site() as b, ThreadPoolExecutor() as pool:
    control, tried = pool.map(trial, (a, b), (4, 5))
assert control, "the control fails too"
verdict(not tried and "five kills from outside stopped a healthy job", "the job went on")
