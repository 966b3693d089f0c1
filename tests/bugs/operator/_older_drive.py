"""MinIO is restarted on an older copy of its drive, and then on the newest again, while a job runs and is fed."""

import random
import signal
import subprocess
import threading
import time

from _operators import KAHN, Etcd, Minio, Site, until

INPUT, CHUNK, STORE = random.Random(1).randbytes(8 << 20), 4096, "s3://kahn/array"
# kahn calls an object of a bucket missing only after two minutes.
PATIENCE = 12


def trial(is_swapped, pauses_etcd=False):
    with Site() as site:
        etcd, minio = Etcd(site).start(), Minio(site).start()
        older, newest = site.dir / "older", site.dir / "newest"
        site.kahn(STORE, "init", "--etcd", etcd.url)
        processes = {"in": {"kind": "live", "size": CHUNK}, "out": {"kind": "sink"}}
        site.kahn(STORE, "submit", site.network("night", processes, [("in", "out")]))
        site.kill(minio.child)
        site.run("cp", "-a", minio.data, older)
        minio.start()

        site.workers(STORE, 2)
        words = KAHN, "feed", "night", "in", "--store", STORE, "--acks"
        feeder = site.start(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        acks, sent, is_over = [0], [0], threading.Event()

        def send():
            while not is_over.wait(0.1):
                feeder.stdin.write(INPUT[sent[0] : sent[0] + CHUNK])
                sent[0] += CHUNK
            feeder.stdin.close()

        threading.Thread(target=send, daemon=True).start()
        threading.Thread(target=lambda: [acks.append(int(it)) for it in feeder.stdout], daemon=True).start()
        until(lambda: site.saved(STORE, "night") > 30 * CHUNK, 60, "some is saved", 1)

        def restart(wanted, away):
            site.kill(minio.child)
            if is_swapped:
                minio.data.rename(away)
                wanted.rename(minio.data)
            minio.start()

        if pauses_etcd:
            etcd.child.send_signal(signal.SIGSTOP)
        restart(older, newest)
        if pauses_etcd:
            time.sleep(8)
        else:
            status = site.kahn(STORE, "status", "night", check=False)
            print(f"`status` exits {status.returncode}: {status.said[-200:]}")
        before = acks[-1]
        time.sleep(4)
        meanwhile = acks[-1] - before
        restart(newest, older)
        etcd.child.send_signal(signal.SIGCONT)
        time.sleep(2)
        is_over.set()
        fed = feeder.wait(60)
        wait = site.kahn(STORE, "wait", "night", check=False, timeout=20)
        saved, cat = (
            site.saved(STORE, "night"),
            site.kahn(STORE, "cat", "night", "out", check=False, timeout=PATIENCE),
        )
        names = lambda drive: {it.parent.relative_to(drive) for it in drive.glob("kahn/*/objects/**/xl.meta")}
        astray = len(names(older) - names(minio.data))
        if cat.stdout != INPUT[: sent[0]]:
            return (
                f"{meanwhile} bytes were acknowledged after `status` had refused the store, and {astray} objects are on the wrong drive "
                f"alone. With the newest back, `feed` exits {fed} for {sent[0]} bytes, `wait` exits {wait.returncode}, {saved} count as saved, "
                f"and `cat` gives {len(cat.stdout)}. {wait.said[-200:]} {cat.said[-200:]}"
            )
