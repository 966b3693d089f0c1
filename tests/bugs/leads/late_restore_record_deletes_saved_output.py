"""The link from `init --restored` to etcd is slow for a few seconds, and meanwhile workers start, or are restarted 1 s after the new key ended them, as systemd
does. Then one is drained or killed. Right: all output that was saved can be read. In the control the link is not slow."""

from _leads_store import *

INPUT = numbers(0, 100_000)


def trial(delays, were_up, end):
    with Site() as site:
        slow, left = threading.Event(), list(delays)

        def on_request(data):
            if b'"Restore"' in data and left:
                slow.set()
                time.sleep(left.pop())

        def succeed(*words, **more):
            return until(lambda: site.kahn(*words, check=False, **more).returncode == 0, words[0], pause=0.5)

        site.kahn("init", "--etcd", Proxy(site.etcd(), on_request).url)
        site.kahn("submit", site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"]))
        workers = [site.worker() for _ in range(2 * were_up)]
        until(lambda: not were_up or site.status()["state"] == "running", "the job runs")
        init = site.start(KAHN, "init", "--restored")
        assert slow.wait(20) and all(worker.wait(20) == 1 for worker in workers)
        succeed("feed", "job", "src", "--keep-open", input=INPUT)
        time.sleep(1)
        workers = [site.worker(), site.worker()]
        assert init.wait(30) == 0, init.log.read_text()
        checkpoints = lambda: {
            path.name.rsplit("-", 2)[0] for path in site.store.glob("objects/jobs/*/checkpoints/*")
        }
        earlier = checkpoints()
        workers = [worker if worker.poll() is None else site.worker() for worker in workers]
        until(lambda: site.saved() == len(INPUT), "the input is saved")
        assert site.kahn("cat", "job", "out").stdout == INPUT
        busy = next(
            worker["address"]
            for worker in json.loads(site.kahn("workers", "--json").stdout)["workers"]
            if worker["jobs"]
        )
        if end == "drain":
            site.kahn("drain", busy)
        else:
            until(lambda: checkpoints() - earlier, "a checkpoint")
            time.sleep(0.3)
            site.kill(next(worker for worker in workers if f"listens on {busy}" in worker.log.read_text()))
        site.kahn("feed", "job", "src", "--offset", len(INPUT), input=numbers(0, 1))
        wait, saved, cat = (
            site.kahn("wait", "job", check=False),
            site.saved(),
            site.kahn("cat", "job", "out", check=False),
        )
        print(
            f"slow requests {delays}, workers were up: {were_up}, {end}: wait exits {wait.returncode}; {saved} bytes are saved; "
            f"cat exits {cat.returncode} with {len(cat.stdout)} {cat.said[-150:]}",
            flush=True,
        )
        return (
            len(cat.stdout) != saved
            and f"a {end} deleted output that was saved after the restore, and had been read"
        )


assert not trial([0], True, "drain") and not trial([0], False, "kill"), "the control fails"
verdict([trial([3, 3], True, "drain"), trial([2], False, "kill")], "all saved output can be read")
