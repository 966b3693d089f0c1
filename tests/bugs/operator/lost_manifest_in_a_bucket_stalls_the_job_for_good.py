"""A fed job in a bucket is mended with its workers off, and the bucket loses the object that the mend wrote. Its twin is
there. Right: with two workers, the job goes on once the bucket has denied the object for two minutes, to the leader
and then to a worker. In the control, nothing is lost.
With `plain` there is no mend, and the newest checkpoint is lost, so the spare one must serve."""

from _operators import *

INPUT, STORE, PATIENCE = os.urandom(80_000), "s3://kahn/s", 480
IS_MENDED = "plain" not in sys.argv
CHANNELS = [("in", "add"), ("add", "out")]


def trial(loses):
    with Site() as site:
        minio = Minio(site).start()
        site.kahn(STORE, "init", "--etcd", Etcd(site).start().url)
        processes = {"in": {"kind": "live", "size": 8000}, "add": {"kind": "add", "amount": 0}}
        processes["out"] = {"kind": "sink"}
        site.kahn(STORE, "submit", site.network("night", processes, CHANNELS))
        workers = site.workers(STORE, 1)
        freed = lambda: site.status(STORE, "night")["live_sources"]["in"]["trimmed"]
        for length in 8000, 16_000:
            site.kahn(STORE, "feed", "night", "in", "--keep-open", input=INPUT[:length])
            until(lambda length=length: freed() == length, 60, "input is freed", 0.5)
        site.kill(*workers)
        if IS_MENDED:
            processes["add"]["amount"] = 1
            site.kahn(STORE, "submit", site.network("night", processes, CHANNELS), "--mend")
        keys = [key for key in minio.keys("s/") if "/checkpoints/" in key and "twin" not in key]
        order = lambda key: ("-mend-" in key, *map(int, key.split("/checkpoints/")[1].split("-")[:2]))
        if loses:
            minio.call("DELETE", max(keys, key=order))
        site.kahn(STORE, "feed", "night", "in", input=INPUT)
        workers, began = site.workers(STORE, 2), time.time()
        done = site.kahn(STORE, "wait", "night", check=False, timeout=PATIENCE)
        print(f"lost: {loses}; wait gave {done.returncode} after {time.time() - began:.0f} s: {done.said}")
        if done.returncode:
            print(
                site.kahn(STORE, "events", "night").stdout.decode()[-1200:], workers[0].log.read_text()[-600:]
            )
        return done.returncode != 0 or site.saved(STORE, "night") != len(INPUT)


assert not trial(False), "the control fails"
verdict(trial(True) and f"the job has not gone on after {PATIENCE} s", "the job went on")
