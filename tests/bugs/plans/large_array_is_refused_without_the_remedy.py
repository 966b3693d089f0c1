"""352 antennas of two polarisations and 4,096 channels need too many queues. The refusal must give a remedy that works."""

import re

from _harness.site import Site
from _harness.verdicts import conclude

with Site() as site:
    antennas = ", ".join(f"{{ position = [{n % 19 * 9}, {n // 19 * 9}, 0] }}" for n in range(352))
    (site.dir / "array.toml").write_text(
        "latitude = 37\nlongitude = -118\ncentre_frequency = 49e6\nsample_rate = 98e6\nchannels = 4096\n"
        f"polarisations = 2\nbeams = [{{ ra = 0, dec = 89 }}]\nantennas = [{antennas}]\n"
        'input = { kind = "live", sender = "127.0.0.1" }\n'
    )
    plan = "observe", "--array", "array.toml", "--plan", "--workers", 704
    refused = site.call(*plan, check=False, timeout=300)
    remedy = re.search(r"packet_inputs = (\d+)", refused.said)
    done = site.call(*plan, "--packet-inputs", remedy[1], check=False, timeout=600) if remedy else refused
    conclude(done.returncode, done.said, "the remedy works")
