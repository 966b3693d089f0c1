"""An antenna's three listeners lose power for 8 s, and come back with new disks. The job's operator gives the old ones up.

docs/commands.md: `lost` means that "kept samples are gone", and `gap` that they "never came".
Right: no `lost` event has the middle of the outage, when nobody listened. With --control they keep their disks."""

from antennas._nights import *

with Cluster(3) as cluster:
    cluster.start_all()
    routes, start = cluster.map({0: [0, 1, 2]}), int(time.time()) + 3
    cluster.send(routes, start)
    cluster.submit("night", [0], start)
    require(comes_true(lambda: cluster.saved("night", "out_0"), 90), "nothing was saved")
    cluster.kill(0, 1, 2)
    middle = int(time.time() - start + 4) * FPS * FRAME
    time.sleep(8)
    if not IS_CONTROL:
        cluster.wipe(0, 1, 2)
    cluster.start_all()

    def events(kind):
        found = [it["ranges"].get("antenna_0", []) for it in cluster.events("night") if it["event"] == kind]
        return [(low, high) for ranges in found for low, high in ranges if low <= middle < high]

    def is_told():
        if not IS_CONTROL:
            cluster.kahn("give-up", "night", check=False)
        return events("gap") or events("lost")

    require(comes_true(is_told, 120, 2), "no event has the outage")
    lost = events("lost")
    verdict(lost and f"bytes {lost[0]} are called lost, though nobody heard {middle}", "the outage is a gap")
