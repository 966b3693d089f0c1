"""A worker that was started without --allow-programs is given a job that plays a VDIF file of its machine.
Right: as for `read_records` on the same file, it doesn't take the job, and none of the file reaches the store."""

import glob
import time

from _guards import Cluster, conclude

with Cluster() as c:
    c.kahn("observe", "--antennas", 4, "--seconds", 0.5, "--record", "files")
    path = min(glob.glob(f"{c.dir}/files/*.vdif"))
    c.worker()
    saved = {}
    for name, source in {
        "control": {"kind": "read_records", "path": path, "size": 1, "records": 65536},
        "recording": {"kind": "recording", "path": path},
    }.items():
        if c.submit(
            name, {"file": source, "out": {"kind": "sink"}}, [("file", "out")], check=False
        ).returncode:
            saved[name] = 0
            continue
        time.sleep(6)
        status = c.status(name)
        saved[name] = status["sinks"].get("out", {}).get("saved_bytes", 0)
        print(f"{name}: {status['state']}, {saved[name]} bytes saved; cause: {status['cause']}")
    assert saved["control"] == 0, "the control ran"
conclude(
    saved["recording"] > 0,
    f"a worker without --allow-programs opened the file, and saved {saved['recording']} bytes of it",
    "a worker without --allow-programs reads no file for a job",
)
