"""One byte of one object of output goes bad, in a job whose two sinks are exported with `--free` every hour. From then on every
`export --free` exits 1 and frees nothing, not even of the undamaged sink. For the damaged one it advises an `--offset`, which `--free`
refuses, and a fresh directory fails in the same way. So nothing that this sink saves later can ever be freed, and the store fills.
The same follows when `init --restored` accepts objects that are older than the log.
Right: damage costs only its own bytes. The undamaged sink is freed, and by following the message so is the other's later output."""

import os
import re
import sys

from _operators import Site, until, verdict

HOUR = 1 << 18


def trial(is_damaged):
    with Site() as site:
        store, sinks = site.dir / "store", ["bad", "good"]
        processes = {f"to_{sink}": {"kind": "live", "size": 1024} for sink in sinks}
        processes |= {sink: {"kind": "sink"} for sink in sinks}
        site.kahn(store, "submit", site.network("night", processes, [(f"to_{it}", it) for it in sinks]))
        site.workers(store, 1)

        def an_hour(sink, number):
            flags = ["--keep-open", "--offset", number * HOUR]
            site.kahn(store, "feed", "night", f"to_{sink}", *flags, input=os.urandom(HOUR))
            until(lambda: site.saved(store, "night", sink) == (number + 1) * HOUR, 30, "the input is saved")

        an_hour("bad", 0)
        if is_damaged:
            first = max(store.glob("objects/jobs/*/output/*/*"), key=lambda path: path.stat().st_size)
            content = bytearray(first.read_bytes())
            content[0] ^= 1
            first.write_bytes(content)
        for sink, number in ("good", 0), ("bad", 1), ("good", 1):
            an_hour(sink, number)

        export = lambda *more: site.kahn(store, "export", "night", *more, "--free", check=False)
        freed = lambda sink: site.status(store, "night")["sinks"][sink]["freed_bytes"]
        tries = [export("archive")]
        of_good = freed("good")
        for offset in re.findall(r"--offset (\d+)", tries[0].said)[:1]:
            tries += [export("fresh", "--sink", "bad", *more) for more in (["--offset", offset], [])]
        story = f"of {2 * HOUR} bytes each, {of_good} of `good` and {freed('bad')} of `bad` are freed; "
        story += "; ".join(f"exit {it.returncode} ({it.said.splitlines()[0][:130]})" for it in tries)
        print(f"{'one bad byte' if is_damaged else 'no damage'}: {story}")
        return story if min(of_good, freed("bad")) < 2 * HOUR else None


if trial(False):
    sys.exit(2)
verdict(trial(True), "the damage cost only its own bytes")
