"""`kahn rm` runs over a link to etcd that takes 8 s to carry all of the logs (600 kB), though other commands are quick.
Right: it deletes the job's objects, at the second try if not the first. In the control, the link is fast."""

import contextlib

from _operators import *

JOBS = [f"night{number}" for number in range(16)]


class Link:
    def __init__(self, url):
        self.rate, self.port = None, int(url.rsplit(":", 1)[1])
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
            for ends in (near, far), (far, near):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                time.sleep(len(data) / self.rate if self.rate else 0)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


with Site() as site:
    store, etcd = site.dir / "store", Etcd(site).start()
    link = Link(etcd.url)
    site.kahn(store, "init", "--etcd", link.url)
    for job in JOBS:
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network(job, processes, [("sky", "out")]))
    feeders = [site.start(KAHN, "feed", "--store", store, job, "sky", stdin=subprocess.PIPE) for job in JOBS]

    def size():
        for feeder in feeders:
            feeder.stdin.write(bytes(80))
            feeder.stdin.flush()
        return len(etcd.ctl("get", "--prefix", "kahn/").stdout)

    until(lambda: size() > 600_000, 80, "the logs grow", 0.02)
    for feeder in feeders:
        feeder.stdin.close()
        feeder.wait()

    def trial(job, rate):
        link.rate = rate
        site.kahn(store, "cancel", job)
        for _ in range(2):
            removal = site.kahn(store, "rm", job, check=False)
            if not list(store.glob(f"objects/jobs/{job}-*")):
                return None
        return f"two tries have deleted nothing: {removal.said}"

    assert not trial(JOBS[0], None), "the control fails"
    wrong = trial(JOBS[1], 75_000)
verdict(wrong, "the objects are deleted")
