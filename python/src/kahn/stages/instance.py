"""A stage that runs: its state, its firings, and the checks of what it declared."""

import copy
import functools
import gc
import hashlib
import inspect
import io
import itertools
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import cloudpickle
import numpy as np
from numpy.typing import NDArray

from ..errors import StageError
from . import blank, saving, script_sets, settings
from .arguments import arranged, views_of
from .batch import Batch, Room, Written
from .code import Code
from .constants import Constants
from .outlet import Outlet
from .outside import Left
from .ports import In, Out, Port
from .setting import InForce, declared_by
from .stage import End, Sink, Stage, State

Array = NDArray[Any]

REMEMBERED_LENGTHS = 256
NO_ROOM = Room(0)


class _Measurer(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: object) -> Any:
        """A method of the stage leads to its ports, and those to their outlets."""
        return (tuple, ()) if isinstance(value, Outlet) else super().reducer_override(value)


class Instance:
    """Unpacks a stage, which gets ports of its own, and gives it its first state."""

    def __init__(self, code: str, values: dict[str, Any] | None = None) -> None:
        """Its settings get these values when it is opened."""
        self._text, self._values = code, values or {}
        self._unpack({})

    def _unpack(self, notes: script_sets.Notes | None, values: dict[str, Any] | None = None) -> None:
        self.code = Code(self._text)
        self.code.sets.follow(notes)
        stage, self.imports = self.code.stage, self.code.imports
        self.stage, self.name = stage, type(stage).__name__
        self.is_sink = isinstance(stage, Sink)
        self._call = settings.caller(self.code.settings)
        self.inputs: list[In] = []
        self.outputs: list[Out] = []
        self._outlets: list[Outlet] = []
        # For each argument of `fire`, the number of its input, or those of a list of them.
        self._arguments: list[int | range] = []
        self._bind_ports()
        self._check_form()
        self._chooses = type(stage).reads is not Stage.reads
        self._every_input = [number for number, port in enumerate(self.inputs) for _ in range(port.tokens)]
        self._is_plain = self._arguments == self._every_input != [] and not self._chooses
        self._forget_lengths()
        self._constants = self._unopened = Constants()
        self._in_force = InForce({}, self.code.identity.hex())
        self._assign(values or {})
        self.state, self._longest_read = State(), 0
        if self._call(stage.start, self.state) is not None:
            raise self.mistake("`start` returned something; set attributes instead, as in `state.total = 0`")
        self.reads = self._next_reads()
        """The inputs of the next firing, or None once the stage has ended."""

    def mistake(self, message: str, method: str = "start") -> StageError:
        """For a mistake that no traceback leads to."""
        methods = [vars(type(self.stage)).get(method), *vars(type(self.stage)).values()]
        code = next((function.__code__ for function in methods if inspect.isfunction(function)), None)
        place = f" ({code.co_filename}, line {code.co_firstlineno})" if code else ""
        return StageError(f"`{self.name}`{place}: {message}")

    def _bind_ports(self) -> None:
        found: dict[str, Any] = {}
        for owner in [*reversed(type(self.stage).__mro__), self.stage]:
            found.update(vars(owner))
        for name, value in found.items():
            first = len(self.inputs)
            if isinstance(value, Port):
                setattr(self.stage, name, self._bind(value, name))
                self._arguments += range(first, len(self.inputs))
            elif isinstance(value, list | tuple) and value and all(isinstance(it, Port) for it in value):
                setattr(self.stage, name, [self._bind(it, f"{name}{at}") for at, it in enumerate(value)])
                self._arguments += [range(first, len(self.inputs))] * (len(self.inputs) > first)

    def _bind(self, declared: Port, name: str) -> Port:
        port = copy.copy(declared)
        port.name = name
        self.code.add(("port", name), port)
        if isinstance(port, In):
            self.inputs.append(port)
        elif isinstance(port, Out):
            self._outlets.append(Outlet(port, len(self.outputs), lambda: self._longest_read))
            port.send = self._outlets[-1].send
            self.outputs.append(port)
        return port

    def _check_form(self) -> None:
        if self.is_sink:
            self._check_sink()
        elif not self.outputs:
            fix = "declare a `kahn.Out` and connect it to a `sink`, or extend `kahn.Sink`"
            raise self.mistake(f"it has no output; {fix}", "fire")
        for port in self.outputs:
            if port.most_bytes is None and not self.inputs:
                raise self.mistake(f"`{port.name}` has no greatest size; give it a shape, or `most`", "fire")
        for name in ["memory", "state_bytes", "table_bytes"]:
            size = getattr(self.stage, name)
            if not (isinstance(size, int) and size >= 0) and (name, size) != ("state_bytes", None):
                raise self.mistake(f"`{name}` is {size!r}; give a whole number of bytes, such as `256 << 20`")
        names = [self.inputs[it if isinstance(it, int) else it[0]].name for it in self._arguments]
        try:
            bound = inspect.signature(self.stage.fire).bind("state", *names)
        except (AttributeError, TypeError):
            wanted = ", ".join(["self", "state", *names])
            raise self.mistake(f"it needs a method `def fire({wanted})`", "fire") from None
        for parameter, name in bound.arguments.items():
            if parameter in names and name in names and parameter != name:
                fix = "declare the inputs in the order of `fire`'s parameters, and submit it as a new job"
                raise self.mistake(f"its parameter `{parameter}` would get the input `{name}`; {fix}", "fire")

    def _check_sink(self) -> None:
        if self.outputs or len(self.inputs) != 1 or type(self.stage).reads is not Stage.reads:
            raise self.mistake(
                "a sink has one input, and no output or `reads`; put a stage before it", "fire"
            )
        if not hasattr(self.stage, "connect"):
            fix = (
                "it needs a method `def connect(self, state, fresh)`, which clears earlier output if `fresh`"
            )
            raise self.mistake(fix, "fire")

    def _assign(self, values: dict[str, Any]) -> None:
        for name, setting in declared_by(self.stage).items():
            if name in values:
                object.__setattr__(self.stage, name, type(setting.default)(values[name]))

    def open(self) -> None:
        if names := declared_by(self.stage):
            self._assign({name: self._values.get(name, getattr(self.stage, name)) for name in names})
            self._in_force.values.update({name: getattr(self.stage, name) for name in names})
            self._unopened = Constants(self.code)
        self._call(self.stage.open)
        # A sink keeps its connection, and what it has yet to send, on `self`.
        self.stage._is_running = not self.is_sink
        self._constants = Constants(self.code)

    def begin(self) -> None:
        """For a process that starts afresh after a `set`, whose first state follows the values in force."""
        try:
            self._unpack({}, self._values)
        except End:
            self.reads = None
        gc.collect()
        self.open()

    def connect(self, is_fresh: bool, run_number: int) -> None:
        if isinstance(self.stage, Sink):
            self.stage.run_number = run_number
            self._call(self.stage.connect, self.state, is_fresh)

    def use_blank_memory(self) -> None:
        self._call(blank.use_blank_memory)

    def sync(self) -> None:
        if isinstance(self.stage, Sink):
            self._call(self.stage.sync, self.state)

    def _next_reads(self) -> list[int] | None:
        return self._call(self._chosen) if self._chooses else self._every_input

    def _chosen(self) -> list[int]:
        chosen = self.stage.reads(self.state)
        is_listed = isinstance(chosen, (list, tuple)) or inspect.isgenerator(chosen)
        try:
            numbers = list(map(self.inputs.index, chosen if is_listed else [None]))  # type: ignore[arg-type]
        except ValueError as error:
            if error.__traceback__ and error.__traceback__.tb_next:
                raise
            fix = "`reads` must return a list of its inputs, such as `[self.values]`"
            raise self.mistake(fix, "reads") from None
        if len(numbers) > 1:
            for number, port in enumerate(self.inputs):
                if (count := numbers.count(number)) > port.tokens:
                    fix = f"declare it with `tokens={count}`"
                    raise self.mistake(f"`reads` names `{port.name}` {count} times; {fix}", "reads")
        return numbers

    def _forget_lengths(self) -> None:
        """Each length of a token is checked, and compared with the longest, only when it first comes."""
        remember = functools.lru_cache(REMEMBERED_LENGTHS)
        self._shapes = [remember(functools.partial(self._shape_of, port)) for port in self.inputs]

    def _shape_of(self, port: In, length: int) -> tuple[int, ...]:
        self._longest_read = max(self._longest_read, length)
        try:
            return port.shape_of(length)
        except StageError as error:
            raise self.mistake(str(error), "fire") from None

    def most_read_bytes(self) -> int:
        """About what its next firing reads."""
        return self._longest_read * len(self.reads or ())

    def fire(self, batch: Batch, memory: object, gives_copies: bool) -> None:
        """Does as many of a batch's firings as its tokens and limits allow. Those lie in `memory`."""
        tokens = list(map(views_of, batch.inputs, self.inputs, self._shapes, itertools.repeat(memory)))
        if gives_copies:
            tokens = [map(np.ndarray.copy, views) for views in tokens]
        for outlet, room in zip(self._outlets, batch.rooms, strict=False):
            outlet.open(batch, room)
        try:
            self._call(self._fire_all, batch, tokens)
        except End:
            self.reads = None
        except BaseException:
            batch.has_failed = True
            raise
        finally:
            for outlet in self._outlets:
                outlet.open(None, NO_ROOM)

    def _fire_all(self, batch: Batch, tokens: list[Iterator[Array]]) -> None:
        batch.until = time.monotonic() + batch.seconds
        left = [len(it.lengths) for it in batch.inputs]
        if self._is_plain and (most := min(batch.most_firings, *left)):
            # All that follows would take a lone token longer than its firing does.
            try:
                steps: Iterable[int] = range(len(left), (most + 1) * len(left), len(left))
                return self._fire_each(
                    batch, self.stage.fire, zip(steps, zip(*tokens, strict=False), strict=False)
                )
            finally:
                batch.taken = [batch.firings] * len(left)
        rows: dict[tuple[int, ...], Iterator[tuple[Any, ...]]] = {}
        while True:
            assert self.reads is not None
            wanted = tuple(map(self.reads.count, range(len(left))))
            counts = tuple(map(min, wanted, left))
            short = [] if counts == wanted else [n for n, count in enumerate(counts) if count < wanted[n]]
            if short and not all(batch.inputs[number].is_all for number in short):
                return
            if counts not in rows:
                rows[counts] = arranged(self._arguments, self.inputs, counts, tokens)
            may_end = not short or self.is_sink or all(self.inputs[number].may_end for number in short)
            is_last = bool(short) and not (may_end and (self._chooses or any(counts)))
            most, step, before = batch.most_firings - batch.firings, sum(counts), batch.firings
            for count, own in zip(counts, left, strict=True):
                most = min(most, own // count) if count else most
            steps = (
                itertools.count(sum(batch.taken) + step, step) if left else iter(batch.notes.__len__, None)
            )
            try:
                firings = zip(steps, itertools.islice(rows[counts], most), strict=False)
                self._fire_each(batch, self._finish if is_last else self.stage.fire, firings)
            finally:
                for number, count in enumerate(counts):
                    batch.taken[number] += (taken := count * (batch.firings - before))
                    left[number] -= taken
            if batch.firings == batch.most_firings or time.monotonic() >= batch.until:
                return

    def _fire_each(
        self, batch: Batch, fire: Callable[..., object], firings: Iterator[tuple[int, tuple[Any, ...]]]
    ) -> None:
        """Until `reads` chooses otherwise. This loop is the whole cost of a light firing, with `Outlet.send`."""
        state, reads, chooses = self.state, self.reads, self._chooses
        progress, now = batch.progress, time.monotonic
        for progress[0], arguments in firings:
            batch.firings += 1
            try:
                if fire(state, *arguments) is not None:
                    raise self._returned()
                if chooses:
                    self.reads = self._chosen()
            except End:
                raise
            except BaseException:
                batch.take_back(sum(outlet.count_in_last_firing() for outlet in self._outlets))
                raise
            if now() >= batch.until or chooses and self.reads != reads:
                return

    def _returned(self) -> StageError:
        fix = "it must not" if self.is_sink else f"call `self.{self.outputs[0].name}.write(...)` instead"
        return self.mistake(f"`fire` returned or yielded something; {fix}", "fire")

    def _finish(self, state: State, *_: object) -> None:
        """Takes the place of a firing that an input's end cuts short."""
        self.stage.finish(state)
        raise End

    def _write(self) -> None:
        """A state of the first format names this, if it holds a method of the stage."""

    def fire_apart(self, tokens: Sequence[tuple[int, bytes]]) -> Written:
        """One firing, on copies of the tokens of `reads`. Any that are missing never come."""
        batch, memory = Batch.of(tokens, len(self.inputs), len(self.outputs))
        self.fire(batch, memory, gives_copies=True)
        return batch.written()

    @property
    def values(self) -> dict[str, Any]:
        """Those of its settings, once it is open."""
        return self._in_force.values

    def save(self, left: Left | None = None) -> bytes:
        """`left` is no part of the state. A restore under the same code only gives it back."""
        return self._save(self._in_force, left)

    def _save(self, in_force: InForce, left: Left | None) -> bytes:
        try:
            whole = (
                vars(self.state),
                self._longest_read,
                self.reads,
                self.code.identity,
                self.code.sets.notes(),
                *([{place: it.copy() for place, it in left.items()}] if left else []),
            )
            return saving.dumps(whole, self.code, self._constants, in_force.trailer())
        except Exception as error:  # noqa: BLE001
            fix = "keep only data in it, and make files and the like in `open`"
            name = next((name for name, it in vars(self.state).items() if not self._can_save(it)), None)
            cause = f"`state.{name}`: {error}" if name else error
            raise self.mistake(f"its state cannot be saved ({cause}); {fix}") from None

    def _can_save(self, value: object) -> bool:
        try:
            saving.dumps(value, self.code, self._constants)
        except Exception:  # noqa: BLE001
            return False
        return True

    def first_bytes(self) -> int:
        """The measure of the state for the default `state_bytes`, with any code that it refers to."""
        saved_bytes = len(self.save())
        _Measurer(file := io.BytesIO()).dump((vars(self.state), 0, self.reads))
        return max(saved_bytes // 2, file.tell())

    def check_saved(self, saved: bytes) -> None:
        """That the state, which has just been saved so, would come back as it is."""
        restored, *_ = self._load(saved)
        if place := saving.difference(self.state, restored, self.code):
            fix = "keep it in plain arrays, containers and classes"
            raise self.mistake(f"`{place}` would be different after a recovery; {fix}")

    def restore(self, saved: bytes) -> Left:
        # The old state goes first, so that there are never two.
        self.state, before = State(), InForce.after(saved) or self._in_force
        # After a mend, a constant is the one of its name.
        is_set = before.values != self._in_force.values
        if is_set and before.identity == self._in_force.identity and saving.may_name_a_constant(saved):
            saved = self._with_own_constants(saved, before.values)
        self.state, longest_read, reads, *later = self._load(saved)
        identity, notes = later[:1], later[1] if later[1:] else None
        if self.code.sets.follow(notes):
            # What `open` has built may follow the first ones.
            self._unpack(notes)
            self.open()
            self.state, *_ = self._load(saved)
        self._longest_read, self.reads = longest_read, reads
        self._forget_lengths()
        if self.reads is None:
            return {}
        if not self._chooses:
            self.reads = self._every_input
        elif identity != [self.code.identity]:
            # The first format does not say what code saved it.
            self._read_as_mended(saved)
        elif is_set:
            self._read_as_set(saved, before.values)
        return later[2] if later[2:] and identity == [self.code.identity] else {}

    def _with_own_constants(self, saved: bytes, values: dict[str, Any]) -> bytes:
        """A state that was saved under these settings, with copies of the objects that `open` now makes otherwise."""
        constants, unopened, in_force = self._constants, self._unopened, self._in_force
        # Only one set of tables is declared, so each instance lets go of its own before the next is opened. This one
        # comes last, since `open` may also set up packages.
        constants.forget_large(unopened)
        self._unpack({})
        gc.collect()
        earlier = Instance(self._text, values)
        try:
            earlier.open()
        except Exception:  # noqa: BLE001
            # What they named may be gone. Objects that are as they were will still do.
            is_exact = False
        else:
            left = earlier.restore(saved)
            earlier._constants.refer_to(constants, (earlier._unopened, unopened))
            saved, is_exact = earlier._save(in_force, left), True
        del earlier, constants, unopened
        gc.collect()
        self.open()
        self._constants.may_have_changed = is_exact
        return saved

    def _ask_again(self, saved: bytes) -> tuple[list[int] | None, bool]:
        """What `reads` says now, and whether it would change the state, which this leaves as it was saved."""
        before = hashlib.sha256(self.save()).digest()
        try:
            reads = self._next_reads()
        except End:
            reads = None
        if has_changed := hashlib.sha256(self.save()).digest() != before:
            self.state = State()
            self.state, *_ = self._load(saved)
        return reads, has_changed

    def _read_as_mended(self, saved: bytes) -> None:
        reads, changes_state = self._ask_again(saved)
        # A `reads` that changes the state has had its say for this firing.
        if not changes_state:
            self.reads = reads

    def _read_as_set(self, saved: bytes, earlier: dict[str, Any]) -> None:
        """`reads` has been asked for this firing with the earlier values. If it changed the state then, asking again may
        give the answer for a later firing."""
        now, changes_state = self._ask_again(saved)
        self._assign(earlier)
        try:
            before, changed_state = self._ask_again(saved)
        except Exception:  # noqa: BLE001
            # They don't suit the new tables.
            before, changed_state = self.reads, changes_state
        finally:
            self._assign(self._in_force.values)
        if changes_state and not changed_state and now is not None:
            # It only notes something that follows from them.
            self.reads = self._next_reads()
        elif before == self.reads or not changed_state:
            self.reads = now
        elif before != now:
            fix = "mend it so that only `fire` changes the state"
            raise self.mistake(
                f"`reads` changes the state and follows a setting, which has changed; {fix}", "reads"
            )

    def _load(self, saved: bytes) -> tuple[Any, ...]:
        try:
            attributes, *rest = saving.loads(saved, self.code, self._constants)
        except saving.Gone as gone:
            fix = f"mend it again, with that back or with `--{'clear' if self.is_sink else 'afresh'}`"
            raise self.mistake(
                f"its state holds {gone}, which its code no longer has as it was; {fix}"
            ) from None
        return State(**attributes), *rest

    def left_outside(self, name: str) -> StageError:
        fix = "keep it in `state`, or if it is only a cache, build it in `open` or use `functools.cache`"
        return self.mistake(f"its firings change {name}, which a recovery would lose; {fix}", "fire")

    def unrepeatable(self, firing: int) -> StageError:
        return self.mistake(
            f"firing {firing} did something else when it was tried again from the saved state. Use no clock or "
            "unseeded random numbers, and keep in `state` all that one firing leaves for the next",
            "fire",
        )
