"""Starts `kahn` commands, and turns their failures into exceptions.

The design is explained in `journal/decisions/python.md`.
"""

import io
import json
import logging
import os
import shutil
import subprocess
import sys
import sysconfig
import threading
import weakref
from collections import deque
from collections.abc import Iterator
from typing import Any, Self, cast

from . import logs
from .errors import BadInput, KahnError

PathLike = str | os.PathLike[str]

BAD_INPUT_EXIT = 2
MOST_MESSAGE_LINES = 100

log = logging.getLogger("kahn")

_inputs: weakref.WeakSet[io.FileIO] = weakref.WeakSet()


def _close_inputs() -> None:
    """A command would never see the end of an input that a forked child holds open."""
    for pipe in _inputs:
        pipe.close()


os.register_at_fork(after_in_child=_close_inputs)


class Command:
    """One running command. It ends with its `with` block, or with this program, however that ends."""

    def __init__(self, arguments: list[str], note_level: int, variables: dict[str, str]) -> None:
        pipe = subprocess.PIPE
        settings = {"KAHN_PYTHON": sys.executable, **os.environ, **variables} | {
            "KAHN_OWNER": str(os.getpid())
        }
        # In a session of its own it misses the SIGINT that interrupts some other cell of a notebook.
        self._process = subprocess.Popen(
            arguments, bufsize=0, stdin=pipe, stdout=pipe, stderr=pipe, env=settings, start_new_session=True
        )
        self.input = cast(io.FileIO, self._process.stdin)
        _inputs.add(self.input)
        self.output = cast(io.FileIO, self._process.stdout)
        self._notes: deque[str] = deque(maxlen=MOST_MESSAGE_LINES)
        self._listener = threading.Thread(target=self._listen, args=[note_level], daemon=True)
        self._listener.start()

    def _listen(self, level: int) -> None:
        with io.TextIOWrapper(cast(io.FileIO, self._process.stderr), "utf-8", "replace") as notes:
            for line in map(str.rstrip, notes):
                if logs.pass_on(line):
                    continue
                if line.startswith("error: "):
                    # The rest becomes the exception's message.
                    level = logging.DEBUG
                    self._notes.clear()
                self._notes.append(line.removeprefix("error: "))
                log.log(level, "%s", line)

    @property
    def last_note(self) -> str:
        """The latest line on its standard error, if any."""
        return self._notes[-1] if self._notes else ""

    def read_into(self, buffer: memoryview) -> int:
        """Fills the buffer unless the output ends first, and returns the number of bytes."""
        filled = 0
        while filled < len(buffer) and (count := self.output.readinto(buffer[filled:])):
            filled += count
        return filled

    def finish(self, timeout: float | None = None) -> None:
        """Waits for the end, and raises the command's error if it had one."""
        try:
            code = self._process.wait(timeout)
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"kahn was still waiting after {timeout} s") from None
        self._listener.join()
        if code != 0:
            cause = [f"kahn was ended by signal {-code}"] if code < 0 else self._notes
            raise (BadInput if code == BAD_INPUT_EXIT else KahnError)("\n".join(cause))

    def terminate(self) -> None:
        self._process.terminate()
        self._process.wait()

    def close(self) -> None:
        self.terminate()
        self.input.close()
        self.output.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Binary:
    """A `kahn` executable. Keyword arguments become flags, and those that are None or False are left out."""

    def __init__(self, path: PathLike | None) -> None:
        name = os.path.expanduser(path or os.environ.get("KAHN", "").strip() or "kahn")
        # The wheel's own comes first, and is found even if its environment has not been activated.
        found = shutil.which(name, path=os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()]))
        if found is None:
            raise KahnError(f"there is no program `{name}`: put kahn on the PATH, or set KAHN to its path")
        self.path = os.path.abspath(found)

    def start(self, command: str, *operands: PathLike, quiet: bool = False, **flags: object) -> Command:
        """What the command says on standard error is logged as warnings or, if `quiet`, as information."""
        options = [
            f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, given in flags.items()
            for value in (given if isinstance(given, list) else [given])
            if value is not None and value is not False
        ]
        arguments = [self.path, command, *options, "--", *(os.fspath(operand) for operand in operands)]
        # Left out, this flag would be taken from the environment.
        variables = {"KAHN_ALLOW_PROGRAMS": "0"} if flags.get("allow_programs") is False else {}
        return Command(arguments, logging.INFO if quiet else logging.WARNING, variables)

    def call(self, command: str, *operands: PathLike, **flags: Any) -> bytes:
        """Runs a command with no input, and returns its output."""
        with self.start(command, *operands, quiet=True, **flags) as running:
            running.input.close()
            output = running.output.readall()
            running.finish()
        return output

    def json_lines(self, command: str, *operands: PathLike, **flags: Any) -> Iterator[Any]:
        with self.start(command, *operands, json=True, **flags) as running:
            with io.BufferedReader(running.output) as lines:
                yield from map(json.loads, lines)
            running.finish()
