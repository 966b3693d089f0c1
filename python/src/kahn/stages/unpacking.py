"""Making a packed stage again, with classes and globals of its own. A class is made empty, and filled later."""

import contextlib
import functools
import io
import pickle
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from ..errors import StageError
from .nans import Nans
from .script_sets import Scripted
from .sets import AnySet
from .settings import Settings
from .stage import Stage

CLASS_MAKERS = {"_make_skeleton_class", "_make_skeleton_enum"}
"""cloudpickle's. The last argument but one is an id under which it shares the class within an interpreter."""


REGISTRIES = "__registered_with__"
"""The attribute in which a packed class lists the abstract classes that it was registered with."""


def unpack(packed: bytes) -> "Unpacker":
    unpacker = Unpacker(packed, {})
    if unpacker.lost_key():
        # It was hashed while its class was still empty. This time the class begins with its methods.
        unpacker = Unpacker(packed, unpacker.classes)
        if kind := unpacker.lost_key():
            raise StageError(
                f"a dict or set with a `{kind.__name__}` as a key would not find it on workers; build it in `open`"
            )
    for made in unpacker.classes.values():
        for base in vars(made).get(REGISTRIES, []):
            base.register(made)
    return unpacker


@contextlib.contextmanager
def _without_hooks(classes: Iterable[type]) -> Iterator[None]:
    """What these classes do when a class is defined has been done, and its results are packed too."""

    def passing_on(owner: type, name: str) -> object:
        def hook(first: Any, /, *rest: object, **_: object) -> object:
            inherited = getattr(super(owner, first), name)
            return inherited(first, *rest) if name == "__new__" else inherited(*rest)

        return {"__new__": staticmethod(hook), "__init__": hook}.get(name, classmethod(hook))

    hooks = [
        (owner, name, vars(owner)[name])
        for owner in classes
        for name in (["__new__", "__init__"] if issubclass(owner, type) else ["__init_subclass__"])
        if name in vars(owner)
    ]
    for owner, name, _ in hooks:
        setattr(owner, name, passing_on(owner, name))
    try:
        yield
    finally:
        for owner, name, own in hooks:
            setattr(owner, name, own)


class _Empty:
    pass


class _Plain(pickle.Unpickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.nans = Nans()
        self.sets: dict[int, Scripted] = {}
        self.plain_sets: dict[int, AnySet] = {}

    def persistent_load(self, built: Any) -> object:
        if type(built) is tuple:
            _, scripted = built
            return self.sets.setdefault(id(scripted), scripted)
        if type(built) in (set, frozenset):
            self.plain_sets[id(built)] = built
        return self.nans.nan(built) if type(built) is bytes else built


class Unpacker(_Plain):
    def __init__(self, packed: bytes, models: dict[object, type]) -> None:
        super().__init__(file := io.BytesIO(packed))
        self._models = models
        self.made: list[Any] = []
        self.classes: dict[object, type] = {}
        self.imports: set[str] = set()
        self._modules: dict[tuple[object, object], ModuleType] = {}
        self._first_globals: dict[ModuleType, dict[str, Any]] = {}
        self.stage: Stage = self.load()
        self.settings: Settings = {}
        while file.tell() < len(packed):
            self.settings |= _Plain(file).load()

    def lost_key(self) -> type | None:
        """The type of a key that its own dict or set does not find."""
        # A subclass may mean anything by `for` and `in`.
        kinds: list[Any] = [dict, set, frozenset]
        tables = [
            (kind, it) for it in self.memo.copy().values() for kind in kinds if issubclass(type(it), kind)
        ]
        lost = (key for kind, it in tables for key in kind.__iter__(it) if not kind.__contains__(it, key))
        return next(map(type, lost), None)

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        self.imports.add(module.partition(".")[0])
        makers: dict[str, Callable[..., object]] = dict.fromkeys(CLASS_MAKERS, self._class)
        makers |= {"_make_function": self._function, "dynamic_subimport": self._whole_module}
        if module.startswith("cloudpickle") and name in makers:
            return functools.partial(self._note, makers[name], found)
        return found

    def _note(self, make: Callable[..., object], *arguments: object) -> object:
        self.made.append(make(*arguments))
        return self.made[-1]

    def _class(self, make: Callable[..., type], *arguments: object) -> type:
        with _without_hooks(self.classes.values()):
            made = self.classes[arguments[-2]] = make(*arguments[:-2], None, arguments[-1])
        for name, value in vars(self._models.get(arguments[-2], _Empty)).items():
            if isinstance(value, FunctionType | property | classmethod | staticmethod) and name not in vars(
                made
            ):
                setattr(made, name, value)
        cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS[made] = arguments[-2]
        return made

    def _function(
        self, make: Callable[..., object], code: CodeType, names: dict[str, Any], *rest: object
    ) -> object:
        """cloudpickle would give a module and its functions two copies of their globals."""
        module = self._module(names)
        if "__file__" in names and self._first_globals.setdefault(module, names) is names:
            vars(module).update(names)
            names = vars(module)
        return make(code, names, *rest)

    def _whole_module(self, make: Callable[..., ModuleType], name: str, names: dict[str, Any]) -> ModuleType:
        copy = make(name, names)
        if "__file__" not in names:
            return copy
        module = self._module(names)
        vars(module).update(vars(copy))
        return module

    def _module(self, names: dict[str, Any]) -> ModuleType:
        key = names.get("__name__"), names.get("__file__")
        return self._modules.setdefault(key, ModuleType(str(key[0])))
