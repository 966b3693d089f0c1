"""`kahn stop` is paused just after it has logged its request, as by Ctrl-Z or a laptop's sleep. The leader ends the job without it. That
job is removed, and another is submitted and fed under its name. Then the command wakes. The proxy only picks the moment.

The stop was for the first job, which has carried it out. Right: the second job's stream stays open.
With --control the command wakes before the first job is removed."""

import signal
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.networks import network
from _harness.proxy import Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import comes_true, until

paused = threading.Event()


def pause():
    # An append that has lost its index is sent again.
    if not paused.is_set() and site.status("night")["stop"]:
        stop.send_signal(signal.SIGSTOP)
        paused.set()


def feed(offset):
    return site.call(
        "feed", "night", "input", "--keep-open", "--offset", offset, input=bytes(800), check=False
    )


def wake():
    stop.send_signal(signal.SIGCONT)
    comes_true(lambda: stop.poll() is not None, 15)


with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", Proxy(etcd.port, lambda data: b'"fed":{}' in data and pause).url)
    site.launch_worker()
    file = site.network_file(
        network("night", {"input": {"kind": "live"}, "out": {"kind": "sink"}}, ["input>out"])
    )
    site.call("submit", file)
    feed(0)
    until(lambda: site.saved("night") == 800, 30, "the first job saves")
    stop = site.launch(site.binary, "stop", "night")
    site.call("wait", "night")
    until(paused.is_set, 10, "the command is paused")
    if "--control" in sys.argv:
        wake()
    site.call("rm", "night")
    site.call("submit", file)
    assert feed(0).returncode == 0

    wake()
    more, status = feed(800), site.status("night")
    print(
        f"`stop` exits {stop.poll()}; the second job is {status['state']}, and its `stop` is {status['stop']}"
    )
    verdict(
        more.returncode and f"the second job's stream was ended; `feed` exits {more.returncode}: {more.said}",
        "the second job takes more input",
    )
