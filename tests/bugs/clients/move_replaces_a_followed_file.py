"""`tail -f` follows a `write_file` with `replace = true` that has had nothing to write yet. Many checkpoints later its
worker is drained, with no crash. Then the first lines come. Right: `tail -f` shows them."""

import signal
import time

from _clients import Site, conclude, until


def trial(replace):
    with Site() as site:
        (first,), path = site.workers(1), site.dir / "errors.log"
        processes = {
            "input": {"kind": "live", "size": 8},
            "out": {"kind": "write_file", "path": str(path), "replace": replace},
        }
        site.must("submit", site.network("job", processes))
        until(path.exists)
        shown = site.dir / f"log{len(site.started)}.txt"
        site.start("-f", path, program="tail")
        time.sleep(3)
        site.workers(1)
        first.send_signal(signal.SIGTERM)
        assert first.wait(40) == 0
        site.must("feed", "job", "input", input=b"ERROR 1\nERROR 2\n")
        site.must("wait", "job")
        time.sleep(2.5)
        print(f"replace = {replace}: the file has {path.read_bytes()}, and tail showed {shown.read_bytes()}")
        return shown.read_bytes() == path.read_bytes()


assert trial(False), "the control failed"
conclude(
    not trial(True) and "a move deleted the file and made another, so `tail -f` missed all of the output",
    "`tail -f` showed every line",
)
