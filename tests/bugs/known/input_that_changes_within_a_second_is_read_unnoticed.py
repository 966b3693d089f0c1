"""N15. A file of 10 MB lies on a file system whose times are whole seconds: ext4 with inodes of 128 bytes. It is written, a job is
submitted, and one line is changed in place, all within one second. Workers start afterwards.

docs/files.md: "the job fails before it uses a byte that has changed". Right: it fails, or saves the bytes that were submitted.
Control: the second write comes in a later second. It needs root, for a loop device.
"""

import sys
import time

from _harness.networks import network
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import sleep_until

FIRST, PLACE, CHANGE = b"flux 1.25\n" * 1_000_000, 100_000, b"flux 9.99\n"

with Site() as site:
    image, volume = site.dir / "image", site.dir / "volume"
    volume.mkdir()
    site.execute("mkfs.ext4", "-q", "-I", 128, image, "200M")
    site.execute("mount", "-o", "loop", image, volume)
    try:
        site.call("init")
        for name in (f"job{n}" for n in range(10)):
            path = volume / name
            processes = {
                "in": {"kind": "read_lines", "path": str(path), "lines": 5000},
                "out": {"kind": "sink"},
            }
            file = site.network_file(network(name, processes, ["in>out"]))
            sleep_until((second := int(time.time()) + 1) + 0.03)
            path.write_bytes(FIRST)
            site.call("submit", file)
            time.sleep(1.2 if "--control" in sys.argv else 0)
            with path.open("r+b") as data:
                data.seek(PLACE)
                data.write(CHANGE)
            if "--control" in sys.argv or time.time() < second + 1:
                break
        worker = site.launch_worker("--allow-programs")
        waited = site.call("wait", name, check=False)
        saved = site.call("cat", name, "out", check=False).stdout
        worker.kill()
        worker.wait()
    finally:
        site.execute("umount", "--lazy", volume, check=False)
    print(waited.said)
    verdict(
        not FIRST.startswith(saved)
        and f"`wait` exits {waited.returncode}, and the job saved the changed line, {saved[PLACE : PLACE + 9]}",
        "no changed byte was used",
    )
