"""The only worker's machine freezes just as a live job is asked to stop. So the operator cancels that job, removes it, and submits and
feeds another under its name. Then the machine wakes. The proxy only picks the moment, and holds what the machine was sending.

Nobody has asked the second job to stop. Right: it goes on, and takes more input.
With --control the machine freezes before the first job is asked to stop."""

import signal
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))
from _harness.etcd import Etcd
from _harness.networks import network
from _harness.processes import end
from _harness.proxy import Proxy
from _harness.site import Site
from _harness.verdicts import verdict
from _harness.waits import until

frozen, woken = threading.Event(), threading.Event()


def freeze():
    worker.send_signal(signal.SIGSTOP)
    frozen.set()


class Link(Proxy):
    def filters(self):
        is_leaders = False

        def request(data, _):
            nonlocal is_leaders
            is_leaders |= b'"InRun"' in data or b'"changes":[]' in data
            # The leader and the command both log how far the source has been fed.
            if b'"fed":{"' in data and not woken.is_set():
                if is_leaders:
                    freeze()
                    woken.wait()
                else:
                    frozen.wait(20)
            return data

        return request, lambda data, _: data


with Site() as site:
    etcd = Etcd(site).start()
    site.call("init", "--etcd", Link(etcd.port).url)
    worker = site.launch_worker()
    file = site.network_file(
        network("night", {"input": {"kind": "live"}, "out": {"kind": "sink"}}, ["input>out"])
    )

    def feed(offset):
        return site.call(
            "feed", "night", "input", "--keep-open", "--offset", offset, input=bytes(800), check=False
        )

    site.call("submit", file)
    feed(0)
    until(lambda: site.saved("night") == 800, 30, "the first job saves")
    if "--control" in sys.argv:
        freeze()
    stop = site.launch(site.binary, "stop", "night")
    until(lambda: frozen.is_set() and site.status("night")["stop"], 30, "the machine freezes")
    site.call("cancel", "night")
    end(stop)
    site.call("rm", "night")
    site.call("submit", file)
    assert feed(0).returncode == 0 and site.status("night")["stop"] is None

    woken.set()
    worker.send_signal(signal.SIGCONT)
    until(lambda: site.saved("night") == 800, 30, "the second job saves")
    more, status = feed(800), site.status("night")
    verdict(
        status["stop"]
        and f"the second job was stopped, and is {status['state']}; `feed` exits {more.returncode}: {more.said}",
        "the second job goes on",
    )
