"""A source is fed 8,000 bytes, and the job uses and frees them. Then 8,000 other bytes are fed with `--offset 4000`, in mistake for 8000.
Right: `feed` exits 2, as it does with `--offset 0` (the control), or the job gets all of them."""

from _leads_store import *

MONDAY, TUESDAY = numbers(0, 1000), numbers(7_000_000, 7_001_000)


def trial(offset):
    with Site() as site:
        site.kahn("submit", site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"]))
        site.worker()
        site.kahn("feed", "job", "src", "--keep-open", input=MONDAY)
        until(lambda: site.status()["live_sources"]["src"]["trimmed"] == len(MONDAY), "the input is used")
        feed = site.kahn("feed", "job", "src", "--offset", offset, input=TUESDAY, check=False)
        print(f"--offset {offset}: exit {feed.returncode} {feed.said}")
        if feed.returncode:
            return None
        site.kahn("wait", "job")
        saved = site.kahn("cat", "job", "out").stdout
        return (
            TUESDAY not in saved
            and f"`feed` exited 0, and dropped {len(MONDAY + TUESDAY) - len(saved)} new bytes"
        )


assert not trial(0), "the control fails"
verdict([trial(4000)], "different bytes were refused")
