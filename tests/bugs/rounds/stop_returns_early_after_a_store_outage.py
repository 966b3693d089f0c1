"""S3 refuses puts for 12 s, as MinIO may after a restart, while `stop` records its request. The workers and the leader are
up all the time, and a stage is still busy with the job's last tokens. `stop` then exits 0 at once, and says that no worker is
up. An export that follows, as in `kahn stop JOB && kahn export JOB DIR`, is short.

Right: `stop` exits only once the job has finished. In the control puts are refused for 2 s.
"""

import sys
import time

from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.s3_proxy import S3Proxy
from _harness.site import Site
from _harness.verdicts import conclude
from _harness.waits import comes_true, until

OUTAGE = 2 if "--control" in sys.argv else 12

with Site() as site:
    etcd, minio, outage = Etcd(site).start(), Minio(site).start(), []
    proxy = S3Proxy(
        minio, lambda method, path: (503, "SlowDownWrite") if outage and method == "PUT" else None
    )
    site.env["AWS_ENDPOINT_URL"], site.store = proxy.url, "s3://kahn/store"
    site.call("init", "--etcd", etcd.url)
    for _ in range(2):
        site.launch_worker("--allow-programs")
    site.await_workers(2)
    busy = site.dir / "busy"
    busy.touch()
    processes = {
        "input": {"kind": "count", "rate": 2},
        "slow": {"kind": "command", "command": ["sh", "-c", f"while [ -e {busy} ]; do sleep 0.1; done; cat"]},
        "out": {"kind": "sink"},
    }
    site.call("submit", site.network_file(network("job", processes, ["input>slow", "slow>out"])))
    until(lambda: site.status("job")["state"] == "running", 60, "the job runs")

    outage.append(True)
    stop = site.launch(site.binary, "stop", "job")
    until(lambda: site.status("job")["stop"], 30, "the stop is in the log")
    time.sleep(OUTAGE)
    outage.clear()
    is_early = comes_true(lambda: stop.poll() is not None, 15)
    if not is_early:
        busy.unlink()
    code, state = stop.wait(60), site.status("job")["state"]
    site.call("export", "job", "results")
    saved = (site.dir / "results/out.bin").read_bytes()
    busy.unlink(missing_ok=True)
    site.call("wait", "job")
    whole = site.call("cat", "job", "out").stdout
    said = stop.log.read_text().strip().splitlines()[-1]
    outcome = (
        f"`stop` exits {code} ({said}) with the job {state} and {len(site.members())} workers up, "
        f"and the export has {len(saved)} of {len(whole)} bytes"
    )
    conclude(code == 0 and saved != whole, outcome, outcome)
