"""The owner cannot reach etcd while the map goes from channels 0 to 15 to channels 4 to 19, but it hears the antennas and the
other workers. No night may save its channels as the new ones. With --control nothing is cut."""

import subprocess
import sys
import threading

from _spectra import Night, Noisy

from _harness.etcd import Etcd
from _harness.proxy import Proxy
from _harness.verdicts import verdict
from _harness.waits import until


class Cut(Proxy):
    pid, healed = None, threading.Event()

    def filters(self):
        ports = []

        def passed(data, source):
            ports.append(source.getpeername()[1])
            if self.pid and not self.healed.is_set():
                users = subprocess.check_output(["ss", "-Htnp", f"sport = :{ports[0]}"], text=True)
                if f"pid={self.pid}," in users:
                    self.healed.wait()
                    return None
            return data

        return passed, passed


with Night() as night:
    engines, cut = Noisy(), Cut(Etcd(night).start().port)
    night.call("init", "--etcd", cut.url)
    night.write_array(engines, 2)
    night.start_workers()
    owner, *_ = night.listen(engines)
    if "--control" not in sys.argv:
        cut.pid = night.workers[owner].pid
    engines.first_channel = 4
    night.write_array(engines, 2)
    until(
        lambda: night.call("map", "--array", "array.toml", "--dry-run", check=False).returncode == 0,
        60,
        "a leader",
    )
    mapped = night.call("map", "--array", "array.toml", check=False)
    if mapped.returncode:
        early = night.call("observe", "--array", "array.toml", "--seconds", 5, "--submit", check=False)
        if owner not in mapped.said or early.returncode != 2 or "kahn map" not in early.said:
            verdict(f"`map` says {mapped.said!r}, and `observe` {early.said!r}", "")
        cut.healed.set()
        night.call("map", "--array", "array.toml")
    later = threading.Timer(14, cut.healed.set)
    later.daemon = True
    later.start()
    night.observe(8)
    verdict(*night.check(engines))
