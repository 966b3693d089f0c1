"""A directory store's file system, which is in /etc/fstab, is unmounted for three seconds under a capture, a feeder, a
follower and `wait`. It needs root, and has mounts of its own.

Right: they ride that out, as the worker does, and every frame is saved. With --control, it stays mounted."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.antennas import FRAME, RATE, Antennas, samples
from _harness.networks import network
from _harness.ports import free_port
from _harness.processes import end
from _harness.sender import FPS
from _harness.site import KAHN, Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

SECONDS = 10

if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--unshared"])

with Site() as site:
    disk, data, table = site.dir / "disk", site.dir / "data", site.dir / "fstab"
    disk.mkdir(), data.mkdir()
    table.write_text(f"{disk} {data} none bind 0 0\n")
    site.execute("mount", "--bind", table, "/etc/fstab")
    site.execute("mount", data)
    site.store = str(data / "store")
    processes = {name: {"kind": "live", "size": FRAME} for name in ("antenna_0", "notes")}
    processes |= {name: {"kind": "sink"} for name in ("out", "log")}
    site.call("submit", site.network_file(network("night", processes, ["antenna_0>out", "notes>log"])))
    site.launch_worker()
    port, start = free_port(), int(time.time()) + 3
    stream = "--stations", 0, "--sample-rate", RATE, "--start", start, "--seconds", SECONDS, "--lateness", 1
    addresses = "--listen", f"127.0.0.1:{port}", "--senders", "127.0.0.1"
    producer = "sh", "-c", f"for n in $(seq {5 * SECONDS}); do printf %{FRAME}s $n; sleep 0.25; done"
    commands = {
        "capture": site.launch(KAHN, "capture", "night", *addresses, *stream),
        "feed": site.launch(KAHN, "feed", "night", "notes", "--", *producer),
        "cat --follow": site.launch(KAHN, "cat", "night", "out", "--follow", stdout=subprocess.DEVNULL),
        "wait": site.launch(KAHN, "wait", "night"),
    }
    antennas = Antennas({0: [port]})
    until(lambda: site.saved("night") > 2 * FPS * FRAME, 30, "some is saved")
    if "--control" not in sys.argv:
        until(lambda: site.execute("umount", data, check=False).returncode == 0, 10, "it is unmounted", 0.01)
        time.sleep(3)
        site.execute("mount", data)
    failed = {name: it for name, it in commands.items() if it.poll()}
    if not failed:
        assert comes_true(lambda: all(it.poll() is not None for it in commands.values()), 40)
        failed = {name: it for name, it in commands.items() if it.returncode}
    antennas.stop()
    saved = site.call("cat", "night", "out").stdout
    end(*site.children)
    site.execute("umount", "--lazy", data)
    for name, command in failed.items():
        print(f"{name}: {command.log.read_text().strip().splitlines()[-1]}")
    frames = range(FPS, SECONDS * FPS)
    lost = sum(saved[n * FRAME :][:FRAME] != samples(0, start * FPS + n) for n in frames)
    verdict(
        (failed or lost) and f"these exited 1: {', '.join(failed)}; {lost} of {len(frames)} frames are lost",
        "all rode it out, and every frame is saved",
    )
