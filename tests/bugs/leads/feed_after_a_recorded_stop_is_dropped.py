"""`stop` is recorded for a lockstep job while no worker is up, or while it is cancelled, and a feeder goes on feeding.
Right: the feeder is refused, or what it was told is durable is read by the job. The controls have no `stop`, or a worker up."""

from _leads_store import *

FIRST, ALL = 1000, 2_000_000


def trial(how):
    with Site() as site:
        file = site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"], lockstep=True)
        site.kahn("submit", file)
        site.kahn("feed", "job", "src", "--keep-open", input=numbers(0, FIRST))
        if how == "cancelled":
            site.worker()
            until(lambda: site.saved() == 8 * FIRST, "the first input is saved")
            site.kahn("cancel", "job")
        if how != "no stop":
            site.kahn("stop", "job")
        feed = site.kahn(
            "feed", "job", "src", "--offset", 8 * FIRST, "--acks", input=numbers(FIRST, ALL), check=False
        )
        acknowledged = int(([8 * FIRST] + feed.stdout.split())[-1])
        site.kahn("submit", file) if how == "cancelled" else site.worker()
        if feed.returncode != 0:
            until(lambda: site.saved(), "the job runs")
            site.kahn("stop", "job", check=False)
        wait = site.kahn("wait", "job", check=False)
        time.sleep(1)
        saved, status = site.saved(), site.status()
        site.kahn("export", "job", "input", "--input", check=False)
        kept = sum(path.stat().st_size for path in (site.dir / "input").glob("*.bin"))
        print(
            f"{how}: feed exits {feed.returncode} {feed.said!r} with {acknowledged} bytes acknowledged; wait exits {wait.returncode}; "
            f"{saved} are saved; `export --input` gives {kept}; {status['live_sources']}"
        )
        return (
            saved < acknowledged
            and f"{how}: {acknowledged - saved} acknowledged bytes were never read, and the journal holds {kept}"
        )


def steady(has_worker):
    """One feeder runs all along."""
    with Site() as site:
        site.kahn(
            "submit",
            site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"], lockstep=True),
        )
        if has_worker:
            site.worker()
        line = KAHN, "feed", "job", "src", "--acks"
        feed = site.start(*line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        for step in range(60):
            # The worker must come even if the feeder has been refused.
            with contextlib.suppress(OSError):
                feed.stdin.write(numbers(100 * step, 100 * step + 100))
            time.sleep(0.1)
            if step == 10:
                # A source that has nothing is short of the position, and needs a second `stop`.
                until(lambda: site.status()["live_sources"]["src"]["durable"], "some input is durable")
                site.kahn("stop", "job")
            if step == 20 and not has_worker:
                site.worker()
        feed.stdin.close()
        code, wait = feed.wait(30), site.kahn("wait", "job", check=False)
        acknowledged, saved = int(([0] + feed.stdout.read().split())[-1]), site.saved()
        print(
            f"a steady feeder, worker up at the stop: {has_worker}; it exits {code} {feed.log.read_text().strip()!r} with "
            f"{acknowledged} bytes acknowledged; wait exits {wait.returncode}; {saved} of 48000 bytes are saved"
        )
        if wait.returncode or saved < acknowledged:
            return f"wait exits {wait.returncode}, with {saved} of {acknowledged} acknowledged bytes saved"
        return code == 0 and saved < 48000 and "a feeder that the stop cut exited 0"


assert not trial("no stop") and not steady(True), "a control fails"
verdict([trial("no worker"), trial("cancelled"), steady(False)], "all acknowledged input was read")
