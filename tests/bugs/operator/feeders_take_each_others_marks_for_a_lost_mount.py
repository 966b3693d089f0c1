"""Eight feeders with `--acks` write to a healthy directory store whose log is in etcd. Right: none says that the store is gone or cannot be
written. In the control, there is one feeder."""

from _operators import *


def trial(count):
    with Site() as site:
        store = site.dir / "store"
        site.kahn(store, "init", "--etcd", Etcd(site).start().url)
        channels = [(f"sky{i}", f"out{i}") for i in range(count)]
        processes = {name: {"kind": kind} for ends in channels for name, kind in zip(ends, ["live", "sink"])}
        site.kahn(store, "submit", site.network("night", processes, channels))
        feeders = [
            site.start(
                KAHN, "feed", "--store", store, "night", sky, "--acks", stdin=subprocess.PIPE, bufsize=0
            )
            for sky, _ in channels
        ]
        for _ in range(400):
            for feeder in feeders:
                feeder.stdin.write(bytes(8))
            time.sleep(0.05)
        for feeder in feeders:
            feeder.communicate(timeout=60)
        lines = [line for feeder in feeders for line in feeder.log.read_text().splitlines()]
        alarms = [line for line in lines if "No such file" in line]
        print(f"{count} feeders: {len(alarms)} alarms {alarms[:1]}")
        return bool(alarms) or any(feeder.returncode for feeder in feeders)


if trial(1):
    print("the control fails")
    sys.exit(2)
verdict(trial(8) and "feeders say that a healthy store is gone", "no feeder complained")
