"""`read_records` is submitted on a file that is still being written, in blocks that are no whole number of records. Each
job must be refused, or read whole records, and none that came after its submission."""

import threading
import time

from _clients import Site, conclude

RECORD = 24


def attempt(block):
    with Site() as site:
        path, done = site.write("records.bin", b""), threading.Event()

        def append():
            with path.open("ab", buffering=0) as file:
                while not done.wait(0.0005):
                    file.write(bytes(block))

        threading.Thread(target=append, daemon=True).start()
        lengths = {}
        for number in range(60):
            name = f"job{number}"
            network = site.network(
                name,
                {
                    "records": {"kind": "read_records", "path": str(path), "size": RECORD, "records": 1000},
                    "out": {"kind": "sink"},
                },
            )
            if site.kahn("submit", network).returncode == 0:
                lengths[name] = path.stat().st_size
            if len(lengths) == 12:
                break
        time.sleep(0.2)
        done.set()
        time.sleep(0.2)
        with path.open("ab") as file:
            file.write(bytes((1 - path.stat().st_size) % RECORD if block % RECORD else 0))
        site.workers(1)
        saved = {name: site.saved(name) for name in lengths if site.kahn("wait", name).returncode == 0}
        wrong = [name for name, size in saved.items() if size % RECORD or size > lengths[name]]
        print(
            f"blocks of {block}: {len(lengths)} jobs accepted, {len(wrong)} finished with later bytes or a part of a record"
        )
        return len(wrong)


assert not attempt(3 * RECORD), "the control failed"
wrong = attempt(64)
conclude(
    wrong and f"{wrong} jobs read past their submission, and ended within a record", "all read whole records"
)
