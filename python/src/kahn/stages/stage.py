"""The class that a stage extends."""

from collections.abc import Callable, Iterable
from types import SimpleNamespace

from ..errors import StageError
from .ports import In

State = SimpleNamespace


class End(Exception):
    """Raised in `fire`, it ends the stage and its outputs. What has been written is still sent."""


class Temporary(Exception):
    """An error that waiting may mend. The job logs a `stall`, and goes on from its checkpoint, as often as it takes."""


class Stage:
    """A process of a network. Its ports are its attributes of type `In` and `Out`, or lists of them.

    It must be deterministic, and keep in `state` all that one firing leaves for the next.
    """

    memory: int = 128 << 20
    """What is reserved, once a thread, for Python with this stage's imports during a firing. Like the next two, it may
    be passed while the worker has room."""
    state_bytes: int | None = None
    """What is reserved for the state. By default, twice what it takes after `start`, and 4 KiB."""
    table_bytes: int = 0
    """What `open` keeps."""
    cost: float | None = None
    """CPU seconds for each second of the stream, if known. It guides placement."""
    # It lets NumPy use wider vectors, whose gain is not measured. It is off since a job from a machine that has
    # them would wait for ever on a cluster that has not. Use it if every worker has them. See
    # journal/decisions/python-stages.md.
    avx512: bool = False
    """Whether NumPy may use AVX-512. The stage then runs only on workers that have it."""

    fire: Callable[..., object]
    """`fire(self, state, *inputs)` computes, and calls `write` on outputs. It gets an argument for each input."""

    _is_running = False

    def start(self, state: State) -> None:
        """Sets the attributes of the first state, from the stage's parameters alone."""

    def open(self) -> None:
        """Builds tables as attributes of the stage, each time that it is placed on a worker."""

    def reads(self, state: State) -> Iterable[In]:
        """The inputs that the next firing waits for, in order, a token at each mention. By default, all."""
        raise NotImplementedError

    def finish(self, state: State) -> None:
        """Writes what is left, once an input has ended."""

    def __setattr__(self, name: str, value: object) -> None:
        # `self.scratch += x` assigns the same array again.
        if self._is_running and getattr(self, name, self) is not value:
            raise StageError(f"`self.{name}` would be lost in a recovery; keep it in `state.{name}`")
        super().__setattr__(name, value)


class Sink(Stage):
    """A stage with one input and no output, which writes to another system.

    After a failure it is given the same tokens again, from its checkpoint on. So keep a position in `state`, and write
    at that position; never append.
    """

    run_number: int = 0
    """Set before `connect`. It is higher than that of any earlier run in the store."""

    connect: Callable[..., object]
    """`connect(self, state, fresh)` opens the output, each time that the sink starts on a worker. If `fresh`, what is
    there is from another job or attempt, and should be cleared away."""

    def sync(self, state: State) -> None:
        """Makes all that was written durable. What came before its return may never be given again."""
