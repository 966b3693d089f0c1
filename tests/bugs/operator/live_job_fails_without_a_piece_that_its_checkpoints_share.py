"""A fed job has a backlog that stands, so its checkpoints share that piece, and it has freed input. The piece is then lost, or damaged.
Right: the job goes on, in a directory and in a bucket. In the control, nothing is lost."""

from _operators import *

EARLY, LATE = os.urandom(800_000), os.urandom(800_000)
PROCESSES = {
    "early": {"kind": "live", "size": 8000},
    "late": {"kind": "live", "size": 8000},
    "add": {"kind": "add", "amount": 0},
    "join": {"kind": "gather"},
    "out": {"kind": "sink"},
}
CHANNELS = [
    ("early", "add"),
    {"from": "add", "to": "join.1", "capacity": "4MiB"},
    ("late", "join.0"),
    ("join", "out"),
]
RIGHT = b"".join(part[at : at + 8000] for at in range(0, len(LATE), 8000) for part in (LATE, EARLY))


def trial(harm, is_bucket=False):
    with Site() as site:
        store = site.dir / "store"
        if is_bucket:
            store, minio = "s3://kahn/array", Minio(site).start()
            site.kahn(store, "init", "--etcd", Etcd(site).start().url)
            keys = lambda: [key for key in minio.keys("array/objects/jobs/") if "/checkpoints/" in key]
            read, write = (
                lambda key: minio.call("GET", key)[1],
                lambda key, body: minio.call("PUT", key, body=body),
            )
        else:
            keys = lambda: list(store.glob("objects/jobs/*/checkpoints/*"))
            read, write = Path.read_bytes, Path.write_bytes
        site.kahn(store, "submit", site.network("night", PROCESSES, CHANNELS))
        site.kahn(store, "feed", "night", "early", "--keep-open", input=EARLY)
        workers = site.workers(store, 1)
        freed = lambda source: site.status(store, "night")["live_sources"][source]["trimmed"]
        until(lambda: freed("early"), 60, "input is freed", 0.5)
        for length in 8000, 16_000:
            site.kahn(store, "feed", "night", "late", "--keep-open", input=LATE[:length])
            until(lambda length=length: freed("late") == length, 60, "more input is freed", 0.5)
        site.kill(*workers)
        piece = min((key for key in keys() if EARLY[-100:] in read(key)), key=lambda key: len(str(key)))
        if harm == "lost":
            piece.unlink()
        elif harm == "damaged":
            write(piece, read(piece).replace(EARLY[-100:], bytes(100)))
        site.kahn(store, "feed", "night", "early", input=EARLY)
        site.kahn(store, "feed", "night", "late", input=LATE)
        site.workers(store, 1)
        site.kahn(store, "wait", "night", check=False)
        if site.kahn(store, "cat", "night", "out").stdout != RIGHT:
            return f"with a piece {harm}, the job stopped: {site.status(store, 'night')['cause']}"
        until(lambda: not keys(), 30, "its checkpoints are deleted")


assert not trial(None), "the control fails"
verdict(trial("lost") or trial("damaged", is_bucket=True), "the job went on")
