"""A script runs a producer and then prints a remark, and its output is piped to `feed`. The producer gets SIGKILL, as from the
kernel when memory is short.

docs/live.md: `feed` leaves the stream open and exits 1 "for a writer that it has seen, and that then crashes or gets SIGKILL".
Right: the rest can be fed. With --control the script has no remark, and exits as its producer did."""

import sys

from _harness.networks import network
from _harness.site import KAHN, Site
from _harness.verdicts import verdict

LAST = "exit $?" if "--control" in sys.argv else "echo the night is over >&2"
LENGTH = 4 << 20
# It is there before `feed` starts, and writes more than a pipe holds, so `feed` has seen it by its end.
PRODUCER = f"""import os, sys
open("started", "w").close()
sys.stdout.buffer.write(bytes({LENGTH}))
sys.stdout.flush()
os.kill(os.getpid(), 9)
"""

with Site() as site:
    processes = {"sky": {"kind": "live"}, "out": {"kind": "sink"}}
    site.call("submit", site.network_file(network("night", processes, ["sky>out"])))
    (site.dir / "producer.py").write_text(PRODUCER)
    (site.dir / "night.sh").write_text(f"{sys.executable} producer.py\n{LAST}\n")
    feed = f"until [ -e started ]; do sleep 0.05; done; exec {KAHN} feed night sky"
    # The script ends well before the pipe does, so its status is there to be seen.
    fed = site.execute("sh", "-c", f"sh night.sh | {{ {feed}; }}", check=False)
    rest = site.call("feed", "night", "sky", "--offset", LENGTH, input=b"the rest", check=False)
    verdict(
        rest.returncode and f"`feed` exited {fed.returncode}, and the rest is refused: {rest.said}",
        f"`feed` exited {fed.returncode}, and the rest is fed",
    )
