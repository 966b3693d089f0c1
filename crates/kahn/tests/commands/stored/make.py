#!/usr/bin/env python3
"""make.py KAHN ARCHIVE: stores one finished job and one that was killed half-way, for `stored.rs`."""

import re
import subprocess
import sys
import tarfile
import tempfile
import time
import zlib
from pathlib import Path

kahn, archive = (Path(word).resolve() for word in sys.argv[1:])
network = Path(__file__).with_name("network.toml").read_text()
with tempfile.TemporaryDirectory() as folder:
    for job in ["finished", "halfway"]:
        Path(folder, f"{job}.toml").write_text(network.replace('"halfway"', f'"{job}"'))
        subprocess.run(
            [kahn, "submit", f"{job}.toml", "--workers", "2"], cwd=folder, check=True
        )
        command = [str(kahn), "worker", "--threads", "2", "--listen", "127.0.0.1:0"]
        workers = [subprocess.Popen(command, cwd=folder) for _ in range(2)]
        if job == "finished":
            subprocess.run([kahn, "wait", job], cwd=folder, check=True)
        time.sleep(1 if job == "finished" else 6)
        for worker in workers:
            worker.kill()
            worker.wait()

    # A new worker calls the old ones, whose ports may be anybody's by then. Nothing listens on port 0.
    store = Path(folder, "kahn-store")
    for slot in ["record", "snapshot"]:
        for path in store.glob(f"log/{slot}s/*"):
            payload = re.sub(
                rb"127\.0\.0\.1:\d+", b"127.0.0.1:0", path.read_bytes()[4:]
            )
            checksum = zlib.crc32(f"{slot}-{int(path.name)}".encode() + payload)
            path.write_bytes(checksum.to_bytes(4, "little") + payload)
    with tarfile.open(archive, "w:gz") as tar:
        tar.add(store, store.name)
