"""`job.steer(flag="12")` flags antennas 1 and 2, and leaves antenna 12 its weight, with no error. Right: it flags antenna 12,
or raises. The control gives `["12"]`."""

import json
import re

import kahn
from _clients import Site, conclude, until
from _stages import control


def flagged(flag):
    with Site() as site:
        site.workers(1, memory="2GiB")
        site.must("observe", "--antennas", 13, "--seconds", 600, "--pace", 1, "--name", "night", "--submit")
        until(lambda: site.status("night")["state"] == "running")
        try:
            kahn.Cluster(site.store).job("night").steer(flag=flag)
        except (TypeError, kahn.BadInput):
            return None
        changes = json.dumps(site.status("night")["changes"])
        antennas = sorted(set(map(int, re.findall(r"weigher_(\d+)", changes))))
        print(f"flag={flag!r} flagged {antennas}")
        return antennas


control(flagged(["12"]) == [12])
antennas = flagged("12")
conclude(antennas not in (None, [12]) and f"it flagged {antennas}", "no other antenna was flagged")
