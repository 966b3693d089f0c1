"""Real antennas' input is taken out with `export --input --vdif`, and played with `observe --input` and the same array file.
Right: the replay saves what the live job saved from the same samples."""

import json

import numpy as np
from _changes import Cluster, conclude

ARRAY = """
centre_frequency = 150e6
latitude = -26.7
longitude = 116.67
start = 2027-01-05T14:00:00Z
integration_seconds = 0.42
input = { kind = "live" }
sources = [{ ra = 83.63, dec = 22.01, flux = 0.2 }]
beams = [{ ra = 69.32, dec = -47.25 }]
antennas = [{ position = [0, 0, 0] }, { position = [190, 4, 0] }, { position = [-70, 250, 0] }, { position = [30, -150, 0] }]
"""

with Cluster(1, ["--memory", "1GiB", "--allow-programs"]) as cluster:
    # With no worker the journal keeps all of the input.
    cluster.kill_workers()
    for name, text in [("array.toml", ARRAY), ("stated.toml", "wideband = true\n" + ARRAY)]:
        with open(cluster.path(name), "w") as file:
            file.write(text)
    cluster.run("observe", "--array", "array.toml", "--name", "night", "--submit")
    random = np.random.default_rng(1)
    for antenna in range(4):
        samples = random.normal(0, 16, 16 * 2 * 262144).round().astype(np.int8)
        cluster.run("feed", "night", f"antenna_{antenna}", input=samples.tobytes())
    cluster.run("export", "night", "input", "--input", "--vdif")
    cluster.start_worker()
    cluster.run("wait", "night")

    def replay(name, array):
        said = cluster.run(
            "observe", "--array", array, "--input", "input", "--name", name, "--submit", check=False
        )
        if said.returncode == 2 and "wideband" in said.text:
            return []
        cluster.run("wait", name)
        differing = [
            sink for sink in ("beam_0", "gains") if cluster.cat(name, sink) != cluster.cat("night", sink)
        ]
        live, played = (np.frombuffer(cluster.cat(job, "beam_0"), "<f4") for job in ("night", name))
        wideband = [
            '"wideband":true' in json.dumps(json.loads(cluster.cat(job, "manifest")), separators=",:")
            for job in ("night", name)
        ]
        story = f"with {array}: {differing} differ, {np.mean(live != played):.0%} of the beam's values; wideband live and replayed: {wideband}"
        print(story, repr(said.text))
        return [story] if differing else []

    assert not replay("control", "stated.toml"), "the control, which states `wideband = true`, went wrong"
    conclude(replay("again", "array.toml"), "the replay saves the same bytes")
