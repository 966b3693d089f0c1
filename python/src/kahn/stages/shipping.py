"""A stage as a process of a network. Its code travels in the job, so every worker runs the same."""

import base64
import collections
import contextlib
import dis
import functools
import hashlib
import importlib.machinery
import importlib.util
import inspect
import io
import logging
import os
import pickle
import random
import runpy
import site
import sys
import sysconfig
import zlib
from collections.abc import Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import cloudpickle
import numpy as np

from .. import logs
from ..errors import StageError
from . import blame, decorators, environment, likeness, nans, repairs, settings
from .arrays import Arrays
from .fidelity import Needs, is_unseeded, with_attributes
from .instance import Instance
from .outside import checksums
from .ports import layout_of
from .reflection import reflected, texts_of
from .script_sets import Scripted, in_steady_order
from .sets import Ordered, is_hashed_alike
from .setting import described
from .stage import Stage

SPARE_STATE_BYTES = 4096
MOST_CODE_BYTES = 4 << 20
TWINS = 32

_cached = decorators.cached


def process_of(stage: Stage) -> dict[str, Any]:
    """The keys of a process in a network file, with the stage's code and its attributes as they are now."""
    if not isinstance(stage, Stage):
        fix = (
            f"write `{stage.__name__}()`" if inspect.isclass(stage) else "make its class extend `kahn.Stage`"
        )
        raise StageError(f"{stage!r} is no instance of a stage; {fix}")
    code, modules, log_levels = pack(stage)
    instance = _started(code)
    needs, variables = environment.needed(modules | instance.imports, stage.avx512)
    notes_bytes = instance.code.sets.most_note_bytes()
    usual_state_bytes = 2 * instance.first_bytes() + notes_bytes + SPARE_STATE_BYTES
    program: dict[str, Any] = {
        "code": code,
        "inputs": [
            {"name": port.name, "element": port.element, "tokens": port.tokens, "may_end": port.may_end}
            for port in instance.inputs
        ],
        "outputs": [
            {"name": port.name, "element": port.element, "tokens": port.tokens}
            | {"most_bytes": port.most_bytes, "is_fixed": port.is_fixed}
            | {"layout": layout_of(port.dtype, port.shape)}
            for port in instance.outputs
        ],
        "first_reads": instance.reads,
        "memory": stage.memory,
        "state_bytes": usual_state_bytes if stage.state_bytes is None else stage.state_bytes,
        "table_bytes": stage.table_bytes,
        "cost": stage.cost,
        "needs": needs,
        "settings": variables | settings.variables(modules | instance.imports),
    }
    later = {
        "log_levels": log_levels,
        "is_sink": instance.is_sink,
        "settable": (settable := described(stage)),
    }
    program |= {key: value for key, value in later.items() if value}
    values = {name: setting["first"] for name, setting in settable.items()}
    return {"kind": "python", "program": program, **({"settings": values} if values else {})}


def _started(code: str) -> Instance:
    """A `start` that seeds a global generator before it draws leaves that the same each time, and any other doesn't.
    Some libraries draw with no effect on their result, so the states decide: many, since two may agree by chance."""

    before, instance = _generators(), Instance(code)
    if (after := _generators()) != before:
        Instance(code)
        if _generators() != after and (name := _follower_of_draws(code)):
            raise instance.mistake(
                f"`start` draws from a global random generator, which workers have not seeded, and {name} differs with "
                "that; seed it in `start`, or make one there, as in `np.random.default_rng(42)`"
            )
    return instance


def _generators() -> bytes:
    return pickle.dumps((random.getstate(), np.random.get_state(legacy=False)))


@contextlib.contextmanager
def _with_blank_memory() -> Iterator[None]:
    """What `np.empty` gives may hold draws that have been thrown away."""
    empty, empty_like = np.empty, np.empty_like
    vars(np).update(empty=np.zeros, empty_like=np.zeros_like)
    try:
        yield
    finally:
        vars(np).update(empty=empty, empty_like=empty_like)


@_with_blank_memory()
def _follower_of_draws(code: str) -> str | None:
    """The name of something that differs after other draws."""
    generators, first = _generators(), Instance(code)
    saved, outside, differing = first.save(), checksums(first.code), set[str]()

    def differences(twin: Instance) -> set[str]:
        return {name for name, _ in outside ^ checksums(twin.code)}

    for _ in range(TWINS):
        if (twin := Instance(code)).save() != saved:
            return "its state"
        differing |= differences(twin)
    # What differs after the same draws too, as scratch space may, does not come from them.
    for _ in range(TWINS):
        if not differing:
            break
        pythons, numpys = pickle.loads(generators)
        random.setstate(pythons)
        np.random.set_state(numpys)
        differing -= differences(Instance(code))
    return min(differing, default=None)


def program_in(file: str, name: str | None, parameters: dict[str, Any]) -> object:
    """That of the stage that a network file names. The file may do anything to this Python, which must run no other."""
    found = _stages_in(file)
    if name is None and len(found) == 1:
        (name,) = found
    if name not in found:
        fix = (
            f"set `class` to one of {', '.join(found)}"
            if found
            else "define a class that extends `kahn.Stage`"
        )
        raise StageError(f"{file} has no {f'stage `{name}`' if name else 'single stage'}; {fix}")
    signature = inspect.signature(found[name])
    try:
        signature.bind(**parameters)
    except TypeError as error:
        raise StageError(f"the `parameters` don't fit `{name}{signature}`: {error}") from None
    return process_of(found[name](**parameters))["program"]


@functools.cache
def _stages_in(file: str) -> dict[str, type[Stage]]:
    sys.path.insert(0, str(Path(file).parent))
    names = runpy.run_path(file, run_name="__stage__")
    classes = {name: value for name, value in names.items() if inspect.isclass(value)}
    return {name: it for name, it in classes.items() if issubclass(it, Stage) and hasattr(it, "fire")}


def pack(stage: Stage) -> tuple[str, set[str], logs.Levels]:
    """The stage as text, and the installed modules and loggers that it uses. The same stage gives a text that `is_alike`."""
    pickled, packer = _packed(stage, f"`{type(stage).__name__}`", texts_of(stage))
    modules, makes_text, log_levels = packer.modules, packer.makes_text, logs.levels_of(packer.loggers)
    if changed := settings.changed(modules, makes_text):
        more, packer = _packed(changed, "a setting of the script's", set())
        pickled, modules = pickled + more, modules | packer.modules
    if not makes_text and (printing := settings.printing()):
        # A package may still make text. In a pickle of their own, they don't make it another stage.
        pickled += _packed(printing, "a print option of the script's", set())[0]
    if defaults := settings.chosen_defaults(modules):
        # Nor do these, which earlier releases left out.
        pickled += _packed(defaults, "a setting of the script's", set())[0]
    if len(compressed := zlib.compress(pickled)) > MOST_CODE_BYTES:
        raise StageError(
            f"`{type(stage).__name__}` takes {len(compressed)} bytes with its attributes and the globals that it "
            f"uses, and the most is {MOST_CODE_BYTES}; build or read large tables in `open`"
        )
    return base64.b64encode(compressed).decode(), modules, log_levels


def _packed(value: object, title: str, texts: set[str]) -> tuple[bytes, "_Packer"]:
    survey = _Packer("", Arrays(), Needs(), texts)
    surveyed = survey.pack(value, title)
    packer = _Packer(
        hashlib.sha256(surveyed).hexdigest(), survey.arrays.again() or Arrays(), survey.found, texts
    )
    if survey.scripted:
        packer.values = likeness.digest_of_values(surveyed)
    return packer.pack(value, title), packer


def _place_of(module: ModuleType) -> str | None:
    """Its file, or the folder of a package that has none."""
    spec = getattr(module, "__spec__", None)
    folders = spec.submodule_search_locations if spec else None
    return getattr(module, "__file__", None) or next((f"{folder}/" for folder in folders or []), None)


def _is_own(name: str, file: str | None) -> bool:
    """Whether a module is the user's, and neither Python's nor an installed package's."""
    if file is None or file in {"built-in", "frozen"} or name.partition(".")[0] in {"kahn", "__main__"}:
        return False
    return not file.startswith(_installed(tuple(sys.path)))


def _refuse_hidden_namesake(name: str) -> None:
    """A module that was imported before the user's folder was on the path hides the user's of that name."""
    loaded = getattr(sys.modules.get(name), "__spec__", None)
    found = importlib.machinery.PathFinder.find_spec(name)
    if loaded and loaded.has_location and found and _is_own(name, found.origin):
        raise StageError(f"{found.origin} has the name of the module {loaded.origin}; rename it")


def package_folders() -> list[str]:
    """Those on this Python's path that hold installed packages, or this one."""
    folders = (*_installed(tuple(sys.path)), f"{Path(__file__).parents[2]}/")
    return [entry for entry in sys.path if f"{entry}/" in folders]


@functools.cache
def _installed(path: tuple[str, ...]) -> tuple[str, ...]:
    """The directories that packages are installed in, as by `pip install --target`."""
    others = [entry for entry in path if entry and any(Path(entry).glob("*.dist-info"))]
    pythons = [sysconfig.get_path("stdlib"), os.path.dirname(os.__file__)]
    pythons += [entry for entry in path if entry.endswith("lib-dynload")]
    return tuple(f"{entry}/" for entry in [*pythons, *site.getsitepackages(), *others])


class _Packer(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles the user's own code by value, and notes the packages that it refers to."""

    def __init__(self, identity: str, arrays: Arrays, needs: Needs, texts: set[str]) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file)
        self._identity, self._classes = identity, 0
        self.arrays = arrays
        self.modules: set[str] = set()
        self._own: list[ModuleType] = []
        self._sent: dict[type, None] = {}
        self._needs, self.found = needs, Needs()
        self._compiled: dict[int, int] = {}
        self._sets: dict[int, _SortedSet | Ordered] = {}
        self._texts, self._nans = texts, nans.Nans()
        self._literals: set[int] = set()
        self.scripted: dict[int, Scripted] = {}
        self.values: bytes | None = None
        """As in `Scripted`. Until it is known, sets are packed without the script's order."""
        self.makes_text = False
        self.loggers: list[logging.Logger] = []
        self._latest: object = None

    def pack(self, value: object, title: str) -> bytes:
        try:
            self.dump(value)
        except (TypeError, pickle.PicklingError) as error:
            fix = "make files, connections and the like in `open`, not in `__init__` or as globals"
            place = blame.place_of(self._latest, value, self.memo.copy())
            cause = f"`{place}`: {error}" if place and isinstance(value, Stage) else error
            raise StageError(f"{title} cannot be sent to workers ({cause}); {fix}") from None
        finally:
            for module in self._own:
                cloudpickle.unregister_pickle_by_value(module)
        self._check_subclasses()
        return self._file.getvalue()

    def _check_subclasses(self) -> None:
        """On a worker, `__subclasses__` lists the classes that were sent, in the order that they were."""
        for base in self._sent if "__subclasses__" in self.found.words else []:
            if type.__subclasses__(base) != [it for it in self._sent if base in it.__bases__]:
                raise StageError(
                    f"`{base.__name__}.__subclasses__()` would differ on workers, which get only the classes "
                    "that the stage names; put them in a list, and use that"
                )

    def persistent_id(self, value: object) -> object:
        """The only hook that sees a set, whose own order differs from one run of a script to the next."""
        self._latest = value
        self.makes_text = self.makes_text or settings.may_make_text(value)
        if type(value) not in (set, frozenset):
            return nans.STAND_INS.get(id(value)) or self._nans.bits(value) if nans.is_nan(value) else None
        assert isinstance(value, set | frozenset)
        is_plain = len(value) < 2 or all(isinstance(item, int | float) for item in value)
        # What the script has made by going through a set must line up with it on a worker.
        if is_hashed_alike(value) and list(value) != list(
            set(iter(value) if is_plain else in_steady_order(value))
        ):
            return self._sets.setdefault(id(value), Ordered(value))
        if is_plain:
            return None
        steady = self._sets.setdefault(id(value), _SortedSet(value))
        if is_hashed_alike(value) or id(value) in self._literals:
            return steady
        if id(value) not in self.scripted:
            self.scripted[id(value)] = Scripted.of(value, self.values or b"")
        # Stages are compared by the first, and get the second.
        return steady if self.values is None else (steady, self.scripted[id(value)])

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, np.ndarray | np.void):
            if (reduced := self.arrays.reduce(value)) is NotImplemented:
                reduced = repairs.reduce_sent(value)
            return with_attributes(value) if reduced is NotImplemented else reduced
        if isinstance(value, collections.defaultdict):
            return with_attributes(value)
        for reduce in repairs.reduce, repairs.reduce_sent:
            if (reduced := reduce(value)) is not NotImplemented:
                return reduced
        if is_unseeded(value):
            return np.random.RandomState, (0,)
        if isinstance(value, TypeVar):
            make, arguments = self.dispatch_table[TypeVar](value)
            return make, arguments if make is getattr else (*arguments[:-1], None)
        if isinstance(value, CodeType):
            self._note_imports(value)
            self._literals.update(map(id, value.co_consts))
            self.found.words.update(value.co_names)
            return self._with_file_name(value)
        if isinstance(value, ModuleType):
            self._note(value.__name__)
        elif callable(value) and isinstance(module := getattr(value, "__module__", None), str):
            self._note(module)
        if isinstance(value, logging.Logger):
            self.loggers.append(value)
        if decorated := decorators.reduce(value, self._is_by_value):
            return decorated
        if _is_numbas(value):
            # Numba gives each function a random name.
            number = self._compiled.setdefault(id(value), len(self._compiled))
            parts = value._reduce_states() | {"uuid": f"{self._identity}-{number}"}
            return functools.partial(type(value)._rebuild, **parts), ()
        reduced = super().reducer_override(value)
        if isinstance(value, FunctionType) and reduced is not NotImplemented:
            reduced[2][1]["__globals__"].update(reflected(value, self._texts))
            self.found.note_function(value)
            reduced = self._needs.mend_function(value, reduced)
        if isinstance(value, type) and reduced is not NotImplemented:
            # cloudpickle gives each class a random name.
            self._classes += 1
            self._sent[value] = None
            drawn = cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS.get(value, self)
            steady = f"{self._identity}-{self._classes}"
            arguments = tuple(steady if it is drawn else it for it in reduced[1])
            self.found.note_class(value)
            reduced = self._needs.mend_class(value, (reduced[0], arguments, *reduced[2:]))
        return reduced

    def _with_file_name(self, code: CodeType) -> Any:
        """cloudpickle leaves it out, but a traceback needs it. A notebook's changes with each kernel."""
        make, arguments = self.dispatch_table[CodeType](code)
        name = "".join(code.co_filename if Path(code.co_filename).is_file() else "<cell>")
        return make, tuple(name if it == "<dynamic-code>" else it for it in arguments)

    def _is_by_value(self, function: object) -> bool:
        module = sys.modules.get(function.__module__)
        is_own = module is None or module in self._own or module.__name__ == "__main__"
        return isinstance(function, FunctionType) and is_own

    def _note(self, name: str) -> None:
        module = sys.modules.get(name)
        if module is None or module in self._own:
            return
        if not _is_own(name, file := _place_of(module)):
            _refuse_hidden_namesake(name.partition(".")[0])
            self.modules.add(name.partition(".")[0])
        elif not str(file).endswith((".py", "/")):
            raise StageError(f"the compiled module {file} cannot be sent to workers; install it as a package")
        elif name not in cloudpickle.list_registry_pickle_by_value():
            cloudpickle.register_pickle_by_value(module)
            self._own.append(module)

    def _note_imports(self, code: CodeType) -> None:
        for step in dis.get_instructions(code):
            if step.opname == "IMPORT_NAME":
                name = step.argval.partition(".")[0]
                found = importlib.util.find_spec(name) if name else None
                if not name or (found and _is_own(name, found.origin)):
                    line = step.positions and step.positions.lineno
                    raise StageError(
                        f"{code.co_filename}, line {line}: move this import to the top of the file, so that "
                        "its code is sent to the workers"
                    )
                self.modules.add(name)


def _is_numbas(value: object) -> bool:
    return isinstance(value, getattr(sys.modules.get("numba.core.dispatcher"), "Dispatcher", ()))


class _SortedSet:
    def __init__(self, items: set[Any] | frozenset[Any]) -> None:
        self._items = items

    def __reduce__(self) -> tuple[Any, ...]:
        items = in_steady_order(self._items)
        return (set, (), items, None, None, set.update) if type(self._items) is set else (frozenset, (items,))
