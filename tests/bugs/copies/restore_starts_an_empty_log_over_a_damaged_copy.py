"""etcd is lost with no snapshot, and one bit of the store's only copy of the log has flipped. `init --restored --take-over` starts
an empty log, deletes that copy, replaces the key and exits 0.

Right: it changes nothing, so that the job is back once the file has been put back. With --control no bit flips."""

import shutil
import sys
from pathlib import Path

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.site import Site
from _harness.verdicts import verdict

with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", etcd.url)
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("first", processes, ["sky>out"])))
    site.call("feed", "first", "sky", "--acks", "--keep-open", input=b"the sky!")
    # That leaves one whole copy.
    site.call("init", "--moved")
    end(etcd.child)
    shutil.rmtree(etcd.data)
    etcd.start()

    files = [path for path in Path(site.store, "objects/marks/copies").rglob("*") if path.is_file()]
    (copy,) = files
    sound = copy.read_bytes()
    if "--control" not in sys.argv:
        copy.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    init = site.call("init", "--restored", "--take-over", check=False)
    print(f"init exits {init.returncode}: {init.said}; the copy is there: {copy.exists()}")
    if init.returncode:
        assert copy.exists()
        copy.write_bytes(sound)
        site.call("init", "--restored", "--take-over")
    status = site.call("status", "first", check=False)
    verdict(
        status.returncode and f"init has succeeded, and the job is gone: {status.said}", "the job is there"
    )
