"""Sends frames on time, whatever else the script does.

A thread cannot: it needs the interpreter's lock back after every packet, and queues for it behind the script's other threads."""

import contextlib
import ctypes
import gc
import inspect
import math
import mmap
import os
import socket
import time
import traceback
from types import FunctionType, MappingProxyType

from .waits import sleep_until, until

FPS = 100


def keep_time() -> None:
    """Lets this thread run ahead of all ordinary ones, as if it had a machine of its own. That takes root."""
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_RR | os.SCHED_RESET_ON_FORK, os.sched_param(1))


class Shared(ctypes.Structure):
    """A sender's processes are numbered from 0. The newest that is `ready` gets the `turn` between two frames."""

    _fields_ = [
        ("frame", ctypes.c_int64),
        ("ready", ctypes.c_int64),
        ("turn", ctypes.c_int64),
        ("worst_delay", ctypes.c_double),
        ("is_stopped", ctypes.c_bool),
    ]


def read_only(value: object) -> object:
    return MappingProxyType(dict(value)) if isinstance(value, dict) else value


class Sender:
    """Calls `send` as each frame ends, in a forked process. Its clock is `date_ahead` seconds behind the date.

    The settings become attributes. One that is assigned holds when the assignment returns. No other change reaches the
    process, so tables are read-only, and it is an error to rebind a variable that a function among the settings reads."""

    def __init__(self, date_ahead: float = 0, **settings: object) -> None:
        vars(self).update({name: read_only(value) for name, value in settings.items()}, names=set(settings))
        self.shared = Shared.from_buffer(mmap.mmap(-1, ctypes.sizeof(Shared)))
        self.date_ahead, self.forks, self.child = date_ahead, 0, 0
        self.variables: dict[FunctionType, inspect.ClosureVars] = {}
        self.fork()
        until(lambda: self.shared.frame, 30, "the sender starts", 0.001)

    def __setattr__(self, name: str, value: object) -> None:
        super().__setattr__(name, read_only(value))
        if name in self.names:
            self.fork()

    def send(self, out: socket.socket, frame: int) -> None:
        raise NotImplementedError

    @property
    def worst_delay(self) -> float:
        """From the end of a frame until its last packet had left. Infinite if `send` has failed."""
        return float(self.shared.worst_delay)

    def fork(self) -> None:
        """Returns when a new process has taken over. The old one sends until then, so no frame waits for the fork."""
        self.check_variables()
        functions = [it for it in vars(self).values() if isinstance(it, FunctionType)]
        self.variables = {it: inspect.getclosurevars(it) for it in functions}
        script, old = os.getpid(), self.child
        self.child = os.fork()
        if not self.child:
            try:
                self.take_turn(script)
            except Exception:  # noqa: BLE001 - it must not return into the script
                self.shared.worst_delay = math.inf
                os.write(2, traceback.format_exc().encode())
            finally:
                self.shared.turn = self.forks + 1
                os._exit(0)
        self.forks += 1
        if old:
            os.waitpid(old, 0)

    def take_turn(self, script: int) -> None:
        keep_time()
        # The script's pipes and ports must close when it closes them, and its garbage must not close a number again.
        gc.disable()
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))
        shared, out = self.shared, socket.socket(type=socket.SOCK_DGRAM)
        shared.ready = self.forks
        while shared.turn < self.forks:
            time.sleep(0.001)
        shared.frame = shared.frame or int((time.time() - self.date_ahead) * FPS)
        while shared.ready == self.forks and not shared.is_stopped and os.getppid() == script:
            shared.frame += 1
            sleep_until(due := (shared.frame + 1) / FPS + self.date_ahead)
            self.send(out, shared.frame)
            shared.worst_delay = max(shared.worst_delay, time.time() - due)

    def stop(self) -> None:
        self.shared.is_stopped = True
        if self.child:
            os.waitpid(self.child, 0)
        self.child = 0
        self.check_variables()

    def check_variables(self) -> None:
        for function, variables in self.variables.items():
            assert inspect.getclosurevars(function) == variables, f"the sender still sees {variables}"
