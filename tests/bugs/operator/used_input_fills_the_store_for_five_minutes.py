"""A store whose log is in etcd has 200 MiB of room (a tmpfs; it needs root). 480 MiB are fed at 16 MiB/s to a job that keeps up, and saves
little. Right: input that has been used goes when the store is full, as docs/backups.md says, so the feed goes on.
In the control, the log is in the directory."""

import shutil

from _operators import *

MIB, TOTAL, RATE = 1 << 20, 480, 16


def trial(has_etcd):
    with Site() as site:
        disk = site.dir / "disk"
        disk.mkdir()
        site.run("mount", "-t", "tmpfs", "-o", "size=200m", "kahn-test", disk)
        try:
            store = disk / "store"
            site.kahn(store, "init", *(["--etcd", Etcd(site).start().url] if has_etcd else []))
            processes = {
                "sky": {"kind": "live", "size": 65536},
                "small": {"kind": "map", "size": 8},
                "out": {"kind": "sink"},
            }
            site.kahn(store, "submit", site.network("night", processes, [("sky", "small"), ("small", "out")]))
            site.workers(store, 2)
            feeder = site.start(KAHN, "feed", "--store", store, "night", "sky", stdin=subprocess.PIPE)

            def send():
                try:
                    for _ in range(TOTAL):
                        feeder.stdin.write(os.urandom(MIB))
                        time.sleep(1 / RATE)
                    feeder.stdin.close()
                except OSError:
                    pass

            threading.Thread(target=send, daemon=True).start()
            last, since, longest = 0, time.time(), 0
            while feeder.poll() is None and longest < 40:
                time.sleep(1)
                status = site.status(store, "night")
                sky = status["live_sources"].get("sky") or {"durable": 0, "trimmed": 0}
                if sky["durable"] != last:
                    last, since = sky["durable"], time.time()
                longest = max(longest, time.time() - since)
            print(
                f"etcd: {has_etcd}; {last // MIB} MiB acknowledged, {sky['trimmed'] // MIB} MiB of them used and freed; "
                f"longest stand {longest:.0f} s; {shutil.disk_usage(disk).free >> 10} KiB free; "
                f"{status['state']}: {status['cause']}; the feeder said: {feeder.log.read_text()[-300:]}"
            )
            return feeder.poll() == 0
        finally:
            site.kill(*site.children)
            site.run("umount", disk)


goes_on = trial(True)
if not trial(False):
    print("the control fails")
    sys.exit(2)
verdict(not goes_on and "the feed stands still, on a store that is full of used input", "the feed went on")
