"""An object of output is damaged, so its bytes are given up as the manual says: `export --free` goes on in a fresh
directory, with `--offset`. Then a backup is put back, which has those bytes again, and the job catches up.
The next `export --free` into that directory must not free them, since they are in no file.
In the control that export goes to another fresh directory."""

from _operators import *

INPUT, PART = os.urandom(24_000), 8000
PROCESSES = {"in": {"kind": "live", "size": PART}, "out": {"kind": "sink"}}


def lost_bytes(last_directory):
    with Site() as site:
        store, backup = site.dir / "store", site.dir / "backup"
        site.kahn(store, "submit", site.network("night", PROCESSES, [("in", "out")]))

        def save(length):
            site.kahn(store, "feed", "night", "in", "--keep-open", input=INPUT[:length])
            workers = site.workers(store, 1)
            until(lambda: site.saved(store, "night") == length, 60, "output")
            site.kill(*workers)

        save(PART)
        site.run("cp", "-a", store, backup)
        for damaged in store.glob("objects/jobs/*/output/*/*"):
            damaged.write_bytes(bytes(damaged.stat().st_size))
        save(2 * PART)
        assert f"--offset {PART}" in site.kahn(store, "export", "night", "a", "--free", check=False).said
        site.kahn(store, "export", "night", "b", "--free", "--sink", "out", "--offset", PART)

        shutil.rmtree(store)
        backup.rename(store)
        site.kahn(store, "init", "--restored")
        save(3 * PART)
        assert site.kahn(store, "cat", "night", "out").stdout == INPUT
        done = site.kahn(store, "export", "night", last_directory, "--free", check=False)

        freed = set(range(site.status(store, "night")["sinks"]["out"]["freed_bytes"]))
        print(f"into {last_directory}: exit {done.returncode}, {len(freed)} bytes are freed: {done.said}")
        for label in site.dir.glob("*/kahn-export.json"):
            first, held = (
                json.loads(label.read_text())["first_bytes"]["out"],
                label.with_name("out.bin").read_bytes(),
            )
            assert held == INPUT[first : first + len(held)]
            freed -= set(range(first, first + len(held)))
        return len(freed)


assert not lost_bytes("c"), "the control fails"
lost = lost_bytes("b")
verdict(lost and f"{lost} bytes were freed that are in no directory", "all that is freed is in a directory")
