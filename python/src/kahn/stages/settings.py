"""The settings of NumPy, `decimal` and astropy that change results. A script makes them at its top, which workers
never run."""

import contextlib
import contextvars
import decimal
import importlib
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

Settings = dict[str, dict[str, Any]]

DECIMAL = ["prec", "rounding", "Emin", "Emax", "capitals", "clamp"]
NUMPY_DEFAULTS: dict[str, Any] = {"all": "warn", "under": "ignore"}
PRINTING_DEFAULTS: dict[str, Any] = {**contextvars.Context().run(np.get_printoptions)}
ASTROPY_DEFAULTS = {
    "astropy.cosmology:default_cosmology": "Planck18",
    "astropy.coordinates:solar_system_ephemeris": "builtin",
}


def changed(modules: set[str]) -> Settings:
    """Those that are not the defaults, for a stage that uses these packages."""
    context = _of_decimal(decimal.getcontext())
    settings: Settings = {
        "numpy": {error: "raise" for error, mode in np.geterr().items() if mode == "raise"},
        "decimal": context if context != _of_decimal(decimal.Context()) else {},
    }
    if printing := {name: it for name, it in np.get_printoptions().items() if it != PRINTING_DEFAULTS[name]}:
        settings["printing"] = printing
    if "astropy" in modules and (states := _of_astropy()):
        settings["astropy"] = states
    return settings if any(settings.values()) else {}


def _of_decimal(context: decimal.Context) -> dict[str, Any]:
    traps = sorted((trap for trap, is_set in context.traps.items() if is_set), key=repr)
    return {name: getattr(context, name) for name in DECIMAL} | {"traps": traps}


def _of_astropy() -> dict[str, Any]:
    loaded = (name for name in ASTROPY_DEFAULTS if name.partition(":")[0] in sys.modules)
    values = {name: _state(name).get() for name in loaded}
    named = {name: _by_name(it) for name, it in values.items()}
    return {name: it for name, it in named.items() if not isinstance(it, str) or it != ASTROPY_DEFAULTS[name]}


def _by_name(value: Any) -> object:
    """One of astropy's own cosmologies, or none, is set by a name."""
    name = getattr(value, "name", None) or "no_default"
    return name if getattr(sys.modules.get("astropy.cosmology"), name, None) is value else value


def _state(name: str) -> Any:
    module, _, title = name.partition(":")
    return getattr(importlib.import_module(module), title)


def reset() -> None:
    """Undoes what a file has set."""
    _adopt({})
    for name in _of_astropy():
        _state(name).set(ASTROPY_DEFAULTS[name])


def caller(settings: Settings) -> Callable[..., Any]:
    """Calls a function with these settings, which nothing else gets."""
    context = contextvars.Context()
    context.run(_adopt, settings)
    states = [(_state(name), value) for name, value in settings.get("astropy", {}).items()]

    def call(function: Callable[..., Any], *arguments: object) -> Any:
        with contextlib.ExitStack() as stack:
            for state, value in states:
                stack.enter_context(state.set(value))
            return context.run(function, *arguments)

    return call if states else context.run


def _adopt(settings: Settings) -> None:
    """NumPy and `decimal` keep theirs in the current `contextvars.Context`."""
    np.seterr(**NUMPY_DEFAULTS | settings.get("numpy", {}))
    np.set_printoptions(**PRINTING_DEFAULTS | settings.get("printing", {}))
    decimal.setcontext(decimal.Context(**settings.get("decimal", {})))
