"""A job has a large sink and a small one. The large one is freed with `kahn free`. With no worker up, the whole store, whose log is in etcd, is then copied.

`kahn init --moved` must take the copy, and the small sink must read as before. The control frees nothing.
"""

import shutil

from _connectors import Site, is_control, verdict

from _harness.etcd import Etcd
from _harness.networks import network

with Site() as site:
    site.call("init", "--etcd", Etcd(site).start().url)
    processes = {
        "numbers": {"kind": "count", "tokens": 10, "size": 4096, "rate": 10},
        "fork": {"kind": "fork"},
        "values": {"kind": "map"},
        "large": {"kind": "sink"},
        "small": {"kind": "sink"},
    }
    channels = ["numbers>fork", "fork.0>large", "fork.1>values", "values>small"]
    site.call("run", site.network_file(network("job", processes, channels)), "--workers", 1, "--threads", 1)
    small = site.call("cat", "job", "small").stdout
    if not is_control():
        site.call("free", "job", "large", "--below", site.saved("job", "large"))
    assert site.call("cat", "job", "small").stdout == small
    shutil.copytree(site.store, site.dir / "copy", symlinks=True)
    shutil.rmtree(site.store)
    site.store = str(site.dir / "copy")
    moved = site.call("init", "--moved", check=False)
    verdict(
        moved.returncode
        and f"init --moved exited {moved.returncode}: {' '.join(moved.said.split())}"
        or site.call("cat", "job", "small").stdout != small
        and "the small sink differs",
        "the copy took the store's place",
    )
