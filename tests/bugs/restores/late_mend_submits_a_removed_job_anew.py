"""A job writes its fed lines to a file, with `replace = true`. A `submit --mend` is held up just after the log has taken its mend. The
job finishes meanwhile, and is removed. The proxy only picks the moment of the SIGSTOP.

`--mend`: "Have the job of this name go on ... from where it is". Right: the finished file stays, and no job is made.
With --control the mend returns first."""

import signal
import sys

from _harness.etcd import Etcd
from _harness.networks import network
from _harness.proxy import Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

CONTROL, stopped = "--control" in sys.argv, []


def on_request(data):
    if b'"Mend"' in data and not stopped:
        stopped.append(CONTROL or mend.send_signal(signal.SIGSTOP))


def night(amount):
    processes = {
        "sky": {"kind": "live"},
        "stage": {"kind": "add", "amount": amount},
        "out": {"kind": "write_file", "path": str(file), "replace": True},
    }
    return site.network_file(network("night", processes, ["sky>stage", "stage>out"]))


with Site() as site:
    file = site.dir / "night.dat"
    contents = lambda: file.read_bytes() if file.exists() else None
    site.call("init", "--etcd", Proxy(Etcd(site).start().port, on_request).url)
    site.launch_worker("--allow-programs")
    site.call("submit", night(0))
    site.call("feed", "night", "sky", "--keep-open", input=b"line 01\n")
    until(contents, 30, "the first line is written")

    mend = site.launch(site.binary, "submit", night(1), "--mend")
    until(lambda: stopped, 30, "the mend is logged")
    if CONTROL:
        mend.wait(30)
    site.call("feed", "night", "sky", "--offset", 8, input=b"line 02\n")
    site.call("wait", "night")
    site.call("rm", "night")
    finished = contents()
    assert len(finished) == 16

    mend.send_signal(signal.SIGCONT)
    mend.wait(30)
    is_back = site.call("status", "night", check=False).returncode == 0
    comes_true(lambda: contents() != finished, 10 * is_back)
    verdict(
        (is_back or contents() != finished)
        and f"the mend exits {mend.returncode} with {mend.log.read_text()!r}, and the finished file has {contents()}",
        "the finished file stays",
    )
