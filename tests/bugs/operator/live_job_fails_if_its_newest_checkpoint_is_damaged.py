"""A fed job has freed some input and saved more output, and its workers die. Then its newest checkpoint is damaged, or lost. Right: it goes on from
the one before, with the right bytes, mended or not. If both are away it waits with that cause, and goes on by itself once the newest is back."""

import os

from _operators import *

INPUT = os.urandom(32_000)


def trial(harm, is_mended=False):
    with Site() as site:
        store = site.dir / "store"
        processes = {"sky": {"kind": "live"}, "same": {"kind": "add", "amount": 0}, "out": {"kind": "sink"}}
        submit = lambda *more: site.kahn(
            store, "submit", site.network("night", processes, [("sky", "same"), ("same", "out")]), *more
        )
        submit()
        workers = site.workers(store, 2)
        for end in 8000, 16_000:
            if is_mended and end == 16_000:
                processes["same"] = {"kind": "slice"}
                submit("--mend", "--afresh", "same")
            site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:end])
            until(
                lambda: site.status(store, "night")["live_sources"]["sky"]["trimmed"] == end,
                60,
                "input is freed",
            )
        site.kahn(store, "feed", "night", "sky", "--keep-open", input=INPUT[:24_000])
        until(lambda: site.saved(store, "night") == 24_000, 60, "it is saved")
        site.kahn(store, "cancel", "night")
        site.kill(*workers)

        # A later one may be stored, and not committed.
        records = b"".join(path.read_bytes() for path in store.glob("log/[rs]*s/0*"))
        number = lambda name: tuple(map(int, name.split("-")[:2]))
        newest = max(number(name.decode()) for name in re.findall(rb"/checkpoints/(\d+-\d+)-", records))
        files = {path: path.read_bytes() for path in store.glob("objects/jobs/*/checkpoints/*")}
        own = {path: content for path, content in files.items() if number(path.name) == newest}
        for path in files if harm == "all lost" else own:
            path.write_bytes(bytes(byte ^ 1 for byte in files[path])) if harm == "damaged" else path.unlink()

        site.kahn(store, "feed", "night", "sky", "--offset", 24_000, input=INPUT[24_000:])
        submit()
        site.workers(store, 2)
        if harm == "all lost":
            cause = lambda: site.status(store, "night")["cause"] or ""
            until(
                lambda: "tried again: its checkpoint cannot be read" in cause(), 60, "it waits, and says why"
            )
            for path, content in own.items():
                path.parent.mkdir(exist_ok=True)
                path.write_bytes(content)
        wait = site.kahn(store, "wait", "night", check=False)
        if harm != "all lost" and not wait.returncode:
            assert b"the one before" in site.kahn(store, "events", "night").stdout, "it needed no checkpoint"
        return site.kahn(store, "cat", "night", "out").stdout != INPUT and f"{harm}: {wait.said}"


faults = [trial("damaged"), trial("lost"), trial("damaged", is_mended=True), trial("all lost")]
verdict("; ".join(filter(None, faults)), "the job went on")
