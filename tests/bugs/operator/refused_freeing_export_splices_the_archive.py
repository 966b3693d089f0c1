"""Hourly `export --free` of three sinks, a restore as docs/backups.md says, and other input from there on. The next export is rightly
refused, since the archive has another history. But it has already added the new history's bytes to the files, and takes them back from
only the first. The others, which are the only copy, now go on from one history into the other with no sign of it.
Right: an export that is refused leaves every file as it was. The control is fed the same input again, and is accepted."""

import random
import shutil
import sys

from _operators import Site, until, verdict

HOUR, SINKS = 1 << 18, ["a", "b", "c"]


def trial(is_same):
    with Site() as site:
        store = site.dir / "store"
        processes = {"sky": {"kind": "live", "size": 1024}, "fork": {"kind": "fork"}}
        processes |= {sink: {"kind": "sink"} for sink in SINKS}
        channels = [("sky", "fork"), *((f"fork.{port}", sink) for port, sink in enumerate(SINKS))]
        site.kahn(store, "submit", site.network("night", processes, channels))
        files = lambda: [(site.dir / f"archive/{sink}.bin").read_bytes() for sink in SINKS]

        def observe(sky, start, end):
            workers = site.workers(store, 1)
            site.kahn(store, "feed", "night", "sky", "--keep-open", "--offset", start, input=sky[start:end])
            until(
                lambda: all(site.saved(store, "night", it) == end for it in SINKS), 30, "the input is saved"
            )
            site.kill(*workers)
            return site.kahn(store, "export", "night", "archive", "--free", check=False)

        first = random.randbytes(3 * HOUR)
        second = first if is_same else first[:HOUR] + random.randbytes(2 * HOUR)
        observe(first, 0, HOUR)
        site.run("cp", "-a", store, "backup")
        observe(first, HOUR, 2 * HOUR)
        assert files() == [first[: 2 * HOUR]] * 3
        shutil.rmtree(store)
        site.run("cp", "-a", "backup", store)
        site.kahn(store, "init", "--restored")
        export = observe(second, HOUR, 3 * HOUR)

        mixed = [sink for sink, it in zip(SINKS, files()) if not first.startswith(it) or len(it) < 2 * HOUR]
        story = f"export exits {export.returncode} ({export.said}); the files had {2 * HOUR} bytes each, "
        story += f"and have {[len(it) for it in files()]}; those of {mixed} are not of one history"
        print(f"{'the same' if is_same else 'other'} input: {story}")
        return story if mixed else None


if trial(is_same=True):
    sys.exit(2)
verdict(trial(is_same=False), "the archive has one history")
