"""`kahn rm` runs over a link to etcd that takes 8 s to carry all of the logs (600 kB), though other commands are quick.
Right: it deletes the job's objects, at the second try if not the first. In the control, the link is fast."""

from _operators import *

JOBS = [f"night{number}" for number in range(16)]


class Link(Proxy):
    rate, most_bytes = None, 16384

    def filters(self):
        return self.carry, self.carry

    def carry(self, data, _):
        time.sleep(len(data) / self.rate if self.rate else 0)
        return data


with Site() as site:
    store, etcd = site.dir / "store", Etcd(site).start()
    link = Link(etcd.port)
    site.kahn(store, "init", "--etcd", link.url)
    for job in JOBS:
        processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
        site.kahn(store, "submit", site.network(job, processes, [("sky", "out")]))
    feeders = [site.start(KAHN, "feed", "--store", store, job, "sky", stdin=subprocess.PIPE) for job in JOBS]

    def size():
        # A look costs far more than a record does.
        for _ in range(5):
            for feeder in feeders:
                feeder.stdin.write(bytes(80))
                feeder.stdin.flush()
            time.sleep(0.02)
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
