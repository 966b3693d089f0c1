"""One byte goes bad in a chapter of a job's index of output, and the job is exported with `--free` now and then. The operator follows
each message's advice. Right: the damage costs only that chapter's bytes, so the objects of later output are deleted.
It is tried with a chapter whose output was all freed before, and with one that was not."""

from _operators import *

SINKS, STEP = 200, 1024


def trial(damage):
    with Site() as site:
        store, sinks = site.dir / "store", [f"out{n}" for n in range(SINKS)]
        processes = {"n": {"kind": "count", "size": STEP, "rate": 10}, "fork": {"kind": "fork"}}
        processes |= {sink: {"kind": "sink"} for sink in sinks}
        channels = [("n", "fork"), *((f"fork.{n}", sink) for n, sink in enumerate(sinks))]
        site.kahn(store, "submit", site.network("night", processes, channels))
        site.workers(store, 1)
        # An object that is being written has `#` in its name, and may be gone at once.
        whole = lambda: (path for path in store.glob("objects/jobs/*/chapters/*") if "#" not in path.name)
        chapters = lambda: sorted(whole(), key=os.path.getmtime)
        export = lambda *more: site.kahn(store, "export", "night", *more, "--free", check=False)
        held = lambda: sum(path.stat().st_size for path in store.glob("objects/jobs/*/output/*/*"))

        until(lambda: len(chapters()) >= 1, 60, "a chapter is closed")
        time.sleep(1)
        assert export("archive").returncode == 0
        count = len(chapters())
        until(lambda: len(chapters()) >= count + 3, 100, "more chapters are closed")
        if damage:
            path = chapters()[0 if damage == "freed" else count]
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        site.kahn(store, "stop", "night")
        before, tries = held(), [export("archive")]
        for attempt in range(3):
            if offset := re.search(r"--offset (\d+)", tries[-1].said):
                tries.append(export(f"fresh{attempt}", "--offset", offset[1]))
            elif "without --offset first" in tries[-1].said:
                tries.append(export("archive"))
        # If the chapter was closed amid a round of the fork, the sinks have lost different bytes, and one offset can't do.
        if any("may skip only what is lost" in it.said for it in tries):
            for sink in sinks:
                if offset := re.search(r"--offset (\d+)", export("archive", "--sink", sink).said):
                    export(f"fresh_{sink}", "--sink", sink, "--offset", offset[1])
        print(f"damage: {damage}; of {before} bytes of objects, {held()} are left")
        for it in tries:
            print(f"  exit {it.returncode}: {it.said[:220]}")
        return held() < 0.6 * before


if not trial(None):
    print("the control fails")
    sys.exit(2)
stuck = [damage for damage in ("freed", "unfreed") if not trial(damage)]
verdict(
    stuck and f"after damage to a chapter ({', '.join(stuck)}), no output is deleted",
    "later output was deleted",
)
