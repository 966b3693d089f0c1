"""A job that passes lines of eight bytes from a live source through one `command`."""

import sys

from _harness.networks import network
from _harness.site import Site

CONTROL = "--control" in sys.argv


class Commands(Site):
    def __init__(self):
        super().__init__()
        self.launch_worker("--allow-programs")

    def file_for(self, *command):
        stage = {"kind": "command", "command": list(map(str, command)), "success": [0, 1]}
        processes = {"in": {"kind": "live"}, "stage": stage, "out": {"kind": "sink"}}
        return self.network_file(network("text", processes, ["in>stage", "stage>out"]))

    def feed(self, data, *flags):
        self.call("feed", "text", "in", *flags, input=data, check=False)

    def outcome(self):
        """What `wait` gives, and the saved bytes."""
        return self.call("wait", "text", check=False), self.call("cat", "text", "out").stdout
