"""The release before has two jobs with the `read_lines` and `write_file` of its examples/logs: one running, and one waiting. After the
upgrade, a plain worker with --allow-programs is up before the user's rebuilt one. Its new built-in kinds have those names.
Right: both jobs finish with a true copy of their file. It builds two binaries."""

import time

from _operators import Site, until, verdict
from _own_kinds import binaries, source_of

RELEASE = "82c55b8"
TEXT = b"".join(b"line %d\r\n" % number for number in range(300_000))


def trial(site, store, old, new, with_plain):
    def submit(name):
        processes = {
            "log": {"kind": "read_lines", "path": str(site.dir / "server.log")},
            "all": {"kind": "slice"},
            "out": {"kind": "write_file", "path": str(site.dir / f"{store}-{name}")},
        }
        # The small queue makes the job last until its first checkpoint.
        channels = [{"from": "log", "to": "all", "capacity": 200}, {"from": "all", "to": "out"}]
        site.kahn(store, "submit", site.network(name, processes, channels), binary=old)

    submit("running")
    workers = site.workers(store, 1, binary=old)
    until(lambda: list(site.dir.glob(f"{store}/objects/jobs/*/checkpoints/*")), 30, "a checkpoint", 0.01)
    time.sleep(0.1)
    site.kill(*workers)
    assert site.status(store, "running", binary=old)["state"] != "finished"
    submit("waiting")

    site.kahn(store, "init")
    workers = site.workers(store, int(with_plain), "--allow-programs")
    time.sleep(6)
    workers += site.workers(store, 1, binary=new)
    wrong = []
    for name in "running", "waiting":
        end = site.kahn(store, "wait", name, check=False, timeout=120)
        copy = (site.dir / f"{store}-{name}").read_bytes()
        story = f"the {name} job exits {end.returncode} with {len(copy)} of {len(TEXT)} bytes {end.said}"
        print(f"{store}: {story}")
        wrong += [story] if copy != TEXT or end.returncode else []
    site.kill(*workers)
    return "; ".join(wrong)


with Site() as site:
    (site.dir / "server.log").write_bytes(TEXT)
    main = (source_of(RELEASE) / "examples/logs/src/main.rs").read_text()
    # The upgrade's one step: a sink with a `sync` needs a `start`.
    start = "fn start(&mut self, _: &u64, _: Start) -> Result<()> { Ok(()) }"
    old, new = binaries((main, RELEASE), main.replace("fn sync(", f"{start}\nfn sync("))
    assert not trial(site, "control", old, new, False)
    wrong = trial(site, "store", old, new, True)
verdict(wrong, "both jobs went on with their own kinds")
