"""A fed job has freed input, and a backlog that stands. It is mended with its workers off, and loses the backlog's object before that,
and every other object of its checkpoint after it. Right: their twins serve for a move of the store, the mend and the job.
In the control, nothing is lost."""

from _operators import *

EARLY, LATE = os.urandom(800_000), os.urandom(800_000)
CHANNELS = [
    ("early", "add"),
    {"from": "add", "to": "join.1", "capacity": "4MiB"},
    ("late", "join.0"),
    ("join", "out"),
]
RIGHT = b"".join(part[at : at + 8000] for at in range(0, len(LATE), 8000) for part in (LATE, EARLY))


def trial(loses):
    with Site() as site:
        store = site.dir / "store"
        site.kahn(store, "init", "--etcd", Etcd(site).start().url)
        processes = {name: {"kind": "live", "size": 8000} for name in ("early", "late")}
        processes |= {
            "add": {"kind": "add", "amount": 0},
            "join": {"kind": "gather"},
            "out": {"kind": "sink"},
        }
        site.kahn(store, "submit", site.network("night", processes, CHANNELS))
        site.kahn(store, "feed", "night", "early", "--keep-open", input=EARLY)
        workers = site.workers(store, 1)
        freed = lambda source: site.status(store, "night")["live_sources"][source]["trimmed"]
        until(lambda: freed("early") == len(EARLY), 60, "input is freed", 0.5)
        for length in 8000, 16_000:
            site.kahn(store, "feed", "night", "late", "--keep-open", input=LATE[:length])
            until(lambda length=length: freed("late") == length, 60, "more input is freed", 0.5)
        site.kill(*workers)
        files = lambda: [it for it in store.glob("objects/jobs/*/checkpoints/*") if "twin" not in it.name]
        order = lambda file: [int(number) for number in file.name.split("-")[:2]]

        if loses:
            min((it for it in files() if EARLY[-100:] in it.read_bytes()), key=order).unlink()
            store = Path(shutil.copytree(store, site.dir / "moved"))
            if (moved := site.kahn(store, "init", "--moved", check=False)).returncode:
                return f"it cannot be moved: {moved.said}"
        processes["add"]["amount"] = 1
        mend = site.kahn(store, "submit", site.network("night", processes, CHANNELS), "--mend", check=False)
        if mend.returncode:
            return f"it cannot be mended: {mend.said}"
        for file in files() if loses else []:
            file.unlink()

        site.kahn(store, "feed", "night", "early", input=EARLY)
        site.kahn(store, "feed", "night", "late", input=LATE)
        site.workers(store, 1)
        site.kahn(store, "wait", "night", check=False)
        if site.kahn(store, "cat", "night", "out").stdout != RIGHT:
            return f"the job stopped: {site.status(store, 'night')['cause']}"
        until(lambda: not list(store.glob("objects/jobs/*/checkpoints/*")), 30, "its checkpoints are deleted")


assert not trial(False), "the control fails"
verdict(trial(True), "the job went on")
