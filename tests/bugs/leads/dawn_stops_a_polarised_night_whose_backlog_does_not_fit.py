"""A fed night of two polarisations and 16 beams is 30 s behind its input. `dawn` is given a folder with room for about half of the products
(a tmpfs; it needs root). It counts only Stokes I of the backlog, stops the night for good, and then runs out of room.

Right: "It leaves the job running if the directory is ... too small", or it writes all. With --control the folder has a quarter of that room."""

import numpy as np
from _leads import *

RATE, SECONDS, BEAMS = 1_000_000, 30, 16

with Cluster() as site:
    site.env["KAHN"] = KAHN
    antennas = [f'{{ position = [{9 * n}, {n * n}, 0], input = {{ kind = "live" }} }}' for n in range(2)]
    beams = [f"{{ ra = {n}, dec = 0 }}" for n in range(BEAMS)]
    (site.dir / "array.toml").write_text(
        f'latitude = 0\nlongitude = 0\nsample_rate = {RATE}\ncentre_frequency = 150e6\nstart = "2024-03-05T14:00:00Z"\npolarisations = 2\n'
        f"channels = 64\nbeams = [{', '.join(beams)}]\nantennas = [{', '.join(antennas)}]\n"
    )
    site.start(1, threads=2, memory="1GiB")
    site.call("observe", "--array", "array.toml", "--name", "night", "--integration", 8, "--submit")
    until(lambda: site.saved("night", "manifest"), 30, "the night starts")
    site.kill_workers()
    for n, source in enumerate(site.status("night")["live_sources"]):
        noise = np.random.default_rng(n).normal(0, 16, 2 * RATE * SECONDS).astype(np.int8)
        site.call("feed", "night", source, "--keep-open", input=noise.tobytes())
    folder, stokes_i = site.dir / "results", SECONDS * RATE // 16 * 4 * BEAMS
    folder.mkdir()
    site.execute(
        "mount", "-t", "tmpfs", "-o", f"size={int(stokes_i * (0.5 if CONTROL else 2))}", "kahn-test", folder
    )
    try:
        # The worker comes back. It is held until `dawn` has decided, since it would catch up with this small backlog at once.
        worker = site.launch_worker(threads=2, memory="1GiB")
        site.await_workers(1)
        worker.send_signal(signal.SIGSTOP)
        dawn = site.launch("kahn-products", "dawn", "night", folder)
        comes_true(lambda: dawn.poll() is not None or site.status("night")["stop"], 8)
        worker.send_signal(signal.SIGCONT)
        code, said = dawn.wait(150), dawn.log.read_text().strip()
    finally:
        end(*site.children)
        site.execute("umount", folder)
    status = site.status("night")
    print(
        f"Stokes I takes {stokes_i} bytes, and the night has saved {sum(it['saved_bytes'] for it in status['sinks'].values())}"
    )
    story = f"dawn exits {code} ({said[-200:]!r}), and the job is {status['state']}"
    conclude(code and status["stop"], story, story)
