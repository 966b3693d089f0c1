"""An antenna's only listener that is up is paused for 6 s, once while it naps and once while it reads its socket. All frames wait in the socket.
Right: none is lost, as after a pause of 2 s."""

import functools
import operator
import time

from _leads_live import *

STATIONS = range(4)


def pause(worker, is_napping):
    """Stops and continues the worker until its listening thread is caught asleep, or caught at work."""
    thread = next(
        it for it in Path(f"/proc/{worker.pid}/task").iterdir() if (it / "comm").read_text() == "listen\n"
    )
    calls = {"x86_64": ("230", "219", "299"), "aarch64": ("115", "128", "243")}[os.uname().machine]
    deadline = time.time() + 20
    while time.time() < deadline:
        while not is_napping and (thread / "stat").read_text().split()[2] != "R":
            pass
        worker.send_signal(signal.SIGSTOP)
        while (thread / "stat").read_text().split()[2] != "T":
            pass
        call = (thread / "syscall").read_text().split()[0]
        if call in (calls[:2] if is_napping else calls[2:]):
            return time.time()
        worker.send_signal(signal.SIGCONT)
        time.sleep(0.005)
    raise AssertionError("the thread was not caught")


def trial(seconds, is_napping):
    with Cluster(5) as c:
        antennas = c.antennas(c.map({key: [0, 1, 2] for key in STATIONS}))
        start = int(time.time()) + 3
        c.submit("night", STATIONS, start, 30)
        until(start + 2)
        c.kill(1, 2)
        until(start + 6)
        paused = pause(c.workers[0], is_napping)
        time.sleep(seconds)
        socket_line = next(
            it
            for it in Path("/proc/net/udp").read_text().splitlines()
            if f"0100007F:{c.ports[0]:04X}" in it.split()[1]
        ).split()
        c.signal(signal.SIGCONT, 0)
        assert c.reaches("night", "finished", 60)
        assert socket_line[-1] == "0" and antennas.worst_delay < 0.25, (
            f"the socket dropped {socket_line[-1]}; the sender was {antennas.worst_delay:.2f} s late"
        )
        lost = [
            functools.reduce(operator.iadd, c.judge("night", station, start)[1:], []) for station in STATIONS
        ]
        print(
            f"paused for {seconds} s at {paused - start:.2f} s {'in a nap' if is_napping else 'at work'}: zeros at",
            "; ".join(map(spans, lost)),
            f"(sender at most {antennas.worst_delay:.3f} s late)",
        )
        print(*[line[28:] for line in c.log("worker0").splitlines() if "dropped" in line][:1])
        return sum(map(len, lost))


assert not trial(2, True) + trial(2, False), "a control failed"
napping, working = trial(6, True), trial(6, False)
verdict(
    napping + working
    and f"frames that had reached the paused listener's socket in time became gaps: {napping} if it napped, {working} if it was at work",
    "no frame was lost",
)
