"""A Python stage on live numbers, whose worker may be killed at a checkpoint halfway."""

import numpy as np
from _clients import Site, until


def halves(stage, kill):
    """The job's exit code, and the floats that it saved for the numbers up to 400."""
    with Site() as site:
        site.write("stage.py", stage)
        source, python = {"kind": "live", "size": 8}, {"kind": "python", "file": "stage.py"}
        (worker,) = site.workers(1)
        site.must("submit", site.network("job", {"n": source, "stage": python, "out": {"kind": "sink"}}))
        numbers = np.arange(400, dtype="<u8").tobytes()
        site.must("feed", "job", "n", "--keep-open", input=numbers[:1600])

        def is_halfway():
            now = site.status("job")
            return now["state"] == "failed" or now["live_sources"]["n"]["trimmed"] == 1600

        if kill:
            until(is_halfway)
            worker.kill()
            site.worker()
        site.kahn("feed", "job", "n", "--offset", 1600, input=numbers[1600:])
        code = site.kahn("wait", "job").returncode
        print(f"{'killed' if kill else 'no fault'}: exit {code}", site.status("job").get("cause") or "")
        return code, np.frombuffer(site.must("cat", "job", "out"))
