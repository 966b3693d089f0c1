"""`kahn stop` is killed while the bucket refuses puts. Once the bucket works, it is run again: it exits 0, and says that the stop is
recorded. Then only etcd is lost, and is restored from an earlier snapshot.

docs/backups.md: "The copy has all that a command or `feed --acks` has acknowledged". Right: the job is still asked to stop.
With --control there is only the second `stop`."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.minio import Minio
from _harness.networks import network
from _harness.processes import end
from _harness.s3_proxy import S3Proxy
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import until

with Site() as site:
    etcd, proxy = Etcd(site).start(), S3Proxy(Minio(site).start(), lambda *_: None)
    site.store, site.env["AWS_ENDPOINT_URL"] = "s3://kahn/array", proxy.url
    site.call("init", "--etcd", etcd.url)
    processes = {"n": {"kind": "count"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["n>out"])))
    etcd.save()

    if "--control" not in sys.argv:
        proxy.rule = lambda method, _: method == "PUT" and (503, "SlowDown")
        first = site.launch(KAHN, "stop", "night")
        until(lambda: site.status("night")["stop"], 60, "the stop is in the log")
        end(first)
        proxy.rule = lambda *_: None
    said = site.call("stop", "night").stdout.decode().strip()

    etcd.restore()
    site.call("init", "--restored", "--take-over")
    verdict(
        site.status("night")["stop"] is None and f'`stop` exited 0 with "{said}", and the job has no stop',
        "the job is still asked to stop",
    )
