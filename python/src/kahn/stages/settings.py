"""The settings of NumPy, `decimal` and astropy that change results. A script makes them at its top, which workers
never run."""

import contextvars
import decimal
import dis
import functools
import importlib
import os
import re
import sys
from collections.abc import Callable, Iterable
from types import CodeType
from typing import Any

import numpy as np

from .environment import requires

Settings = dict[str, dict[str, Any]]

DECIMAL = ["prec", "rounding", "Emin", "Emax", "capitals", "clamp"]
NUMPY_DEFAULTS: dict[str, Any] = {"all": "warn", "under": "ignore"}
PRINTING_DEFAULTS: dict[str, Any] = {**contextvars.Context().run(np.get_printoptions)}
ASTROPY_DEFAULTS = {
    "astropy.cosmology:default_cosmology": "Planck18",
    "astropy.coordinates:solar_system_ephemeris": "builtin",
}
# Those that are not above stay behind in a script.
ASTROPY_STATES = [
    *ASTROPY_DEFAULTS,
    "astropy.coordinates:galactocentric_frame_defaults",
    "astropy.coordinates.erfa_astrom:erfa_astrom",
    "astropy.utils.iers:earth_orientation_table",
]
ASTROPY_CONSTANTS = ["physical_constants", "astronomical_constants"]
# Python calls its `_find_and_load` for each module that it has yet to import.
IMPORTS: Any = sys.modules["_frozen_importlib"]
CONSTANTS_VARIABLE = "KAHN_ASTROPY_CONSTANTS"
LONGEST_FORMAT = 256
TEXT_MAKERS = re.compile(
    r"\A(_*(str|repr|ascii|v?format)_*|format_map|p?print|pformat|array2string|array_str|array_repr|"
    r"get_printoptions|writerows?|(safe_)?substitute|encode|bytes_?|[<>=|]?[US]\d*)\Z|%(\(\w*\))?[-#+\d.*]*[sra]"
)


def may_make_text(part: object) -> bool:
    """Whether a name, a text or a function's code in a stage is a sign that print options matter to it. Most scripts
    set them only for their own display, which must not make another job."""
    if isinstance(part, CodeType):
        return any(step.opname.startswith("FORMAT_") for step in dis.get_instructions(part))
    if isinstance(part, bytes):
        part = part[:LONGEST_FORMAT].decode("latin-1")
    return isinstance(part, str) and TEXT_MAKERS.search(part) is not None


def changed(modules: set[str], makes_text: bool) -> Settings:
    """Those that are not the defaults, for a stage that uses these packages."""
    context = _of_decimal(decimal.getcontext())
    settings: Settings = {
        "numpy": {error: "raise" for error, mode in np.geterr().items() if mode == "raise"},
        "decimal": context if context != _of_decimal(decimal.Context()) else {},
    }
    if makes_text:
        settings |= printing()
    if (states := _of_astropy()) and requires(modules, "astropy"):
        settings["astropy"] = states
    return settings if any(settings.values()) else {}


def chosen_defaults(modules: set[str]) -> Settings:
    """A script may go back to astropy's own cosmology from one that a package sets as it is imported. Until one has been
    chosen, astropy holds only a name."""
    values = {name: _state(name)._value for name in _loaded(ASTROPY_DEFAULTS)}
    chosen = {name: it for name, it in values.items() if not isinstance(it, str)}
    usual = {name: ASTROPY_DEFAULTS[name] for name, it in chosen.items() if _is_default(name, _by_name(it))}
    return {"defaults": usual} if usual and requires(modules, "astropy") else {}


def variables(modules: set[str]) -> dict[str, str]:
    """Astropy takes its constants once, as it is imported. So they go in the environment of a Python of their own."""
    if "astropy" not in sys.modules or not requires(modules, "astropy"):
        return {}
    states = [_state(f"astropy:{name}") for name in ASTROPY_CONSTANTS]
    # The newest is the default, and has the highest name.
    if all(state.get() == max(state._versions.values()) for state in states):
        return {}
    return {CONSTANTS_VARIABLE: " ".join(state.get() for state in states)}


def adopt_variables() -> None:
    """Before any stage is unpacked."""
    for name, value in zip(ASTROPY_CONSTANTS, os.environ.get(CONSTANTS_VARIABLE, "").split(), strict=False):
        _state(f"astropy:{name}").set(value)


def printing() -> Settings:
    options = {name: it for name, it in np.get_printoptions().items() if it != PRINTING_DEFAULTS[name]}
    return {"printing": options} if options else {}


def _of_decimal(context: decimal.Context) -> dict[str, Any]:
    traps = sorted((trap for trap, is_set in context.traps.items() if is_set), key=repr)
    return {name: getattr(context, name) for name in DECIMAL} | {"traps": traps}


def _of_astropy() -> dict[str, Any]:
    values = {name: _state(name).get() for name in _loaded(ASTROPY_DEFAULTS)}
    named = {name: _by_name(it) for name, it in values.items()}
    return {name: it for name, it in named.items() if not _is_default(name, it)}


def _is_default(name: str, value: object) -> bool:
    return isinstance(value, str) and value == ASTROPY_DEFAULTS[name]


def _loaded(names: Iterable[str]) -> list[str]:
    return (
        [name for name in names if name.partition(":")[0] in sys.modules] if "astropy" in sys.modules else []
    )


def _by_name(value: Any) -> object:
    """One of astropy's own cosmologies, or none, is set by a name."""
    name = getattr(value, "name", None) or "no_default"
    return name if getattr(sys.modules.get("astropy.cosmology"), name, None) is value else value


@functools.cache
def _state(name: str) -> Any:
    module, _, title = name.partition(":")
    return getattr(importlib.import_module(module), title)


def caller(settings: Settings) -> Callable[..., Any]:
    """Calls a function with these settings, which nothing else gets. What it changes of them holds for the next call."""
    context = contextvars.Context()
    context.run(_adopt, settings)
    own = settings.get("defaults", {}) | settings.get("astropy", {})
    # A default is only in case a package uses astropy, so it waits until its module has been imported.
    for name in settings.get("astropy", {}):
        _state(name)

    def call(function: Callable[..., Any], *arguments: object) -> Any:
        # Astropy keeps its states for the whole Python. Their `get` and `set` would close an ephemeris's file each time.
        shared, load = _values(), IMPORTS._find_and_load
        for name in _loaded(own):
            _state(name)._value = own[name]

        def load_for_all(*module: object) -> object:
            """A module is imported only once, so what it sets is for every stage that has no value of its own."""
            IMPORTS._find_and_load = load
            before = _values()
            try:
                return load(*module)
            finally:
                for name, value in _values().items():
                    if name not in before or value is not before[name]:
                        shared[name], _state(name)._value = (
                            value,
                            (own | before)[name] if name in own else value,
                        )
                IMPORTS._find_and_load = load_for_all

        IMPORTS._find_and_load = load_for_all
        try:
            return context.run(function, *arguments)
        finally:
            IMPORTS._find_and_load = load
            for name, others in shared.items():
                if name in own or _state(name)._value is not others:
                    own[name], _state(name)._value = _state(name)._value, others

    return call


def _values() -> dict[str, object]:
    return {name: _state(name)._value for name in _loaded(ASTROPY_STATES)}


def _adopt(settings: Settings) -> None:
    """NumPy and `decimal` keep theirs in the current `contextvars.Context`."""
    np.seterr(**NUMPY_DEFAULTS | settings.get("numpy", {}))
    np.set_printoptions(**PRINTING_DEFAULTS | settings.get("printing", {}))
    decimal.setcontext(decimal.Context(**settings.get("decimal", {})))
