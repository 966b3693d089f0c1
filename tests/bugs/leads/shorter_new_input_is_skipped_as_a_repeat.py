"""A source is fed one file, and the job uses it. Then a shorter file with wholly different bytes is fed, and `--offset` is forgotten.
Right: `feed` exits 2, as it does when that file comes on standard input (the control), or the job gets the bytes."""

from _leads_store import *

MONDAY, TUESDAY = numbers(0, 1000), numbers(7_000_000, 7_000_999)


def trial(*how):
    with Site() as site:
        site.kahn("submit", site.network({"src": {"kind": "live"}, "out": {"kind": "sink"}}, ["src>out"]))
        site.worker()
        site.kahn("feed", "job", "src", "--keep-open", input=MONDAY)
        until(lambda: site.status()["live_sources"]["src"]["trimmed"] == len(MONDAY), "the input is used")
        (site.dir / "tuesday").write_bytes(TUESDAY)
        feed = site.kahn("feed", "job", "src", *how, input=TUESDAY, check=False)
        time.sleep(2)
        saved, state = site.kahn("cat", "job", "out").stdout, site.status()["state"]
        again = site.kahn("feed", "job", "src", "--offset", len(saved), input=TUESDAY, check=False)
        print(
            f"feed {' '.join(how)}: exit {feed.returncode}; {len(saved)} bytes are saved; the job is {state}; with --offset it then exits {again.returncode}"
        )
        return (
            feed.returncode == 0
            and TUESDAY not in saved
            and f"`feed {' '.join(how)}` exited 0 and dropped all of its input, and left the job {state}"
        )


assert not trial(), "the control fails"
verdict([trial("--keep-open"), trial("--", "cat", "tuesday")], "different bytes were refused")
