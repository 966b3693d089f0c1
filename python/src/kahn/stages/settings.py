"""The settings of NumPy and `decimal` that change results. A script makes them at its top, which workers never run."""

import decimal
from typing import Any

import numpy as np

Settings = dict[str, dict[str, Any]]

DECIMAL = ["prec", "rounding", "Emin", "Emax", "capitals", "clamp"]
NUMPY_DEFAULTS: dict[str, Any] = {"all": "warn", "under": "ignore"}


def changed() -> Settings:
    """Those that are not the defaults."""
    context = _of_decimal(decimal.getcontext())
    settings: Settings = {
        "numpy": {error: "raise" for error, mode in np.geterr().items() if mode == "raise"},
        "decimal": context if context != _of_decimal(decimal.Context()) else {},
    }
    return settings if any(settings.values()) else {}


def _of_decimal(context: decimal.Context) -> dict[str, Any]:
    traps = sorted((trap for trap, is_set in context.traps.items() if is_set), key=repr)
    return {name: getattr(context, name) for name in DECIMAL} | {"traps": traps}


def adopt(settings: Settings) -> None:
    """Both libraries keep theirs in the current `contextvars.Context`."""
    np.seterr(**NUMPY_DEFAULTS | settings.get("numpy", {}))
    decimal.setcontext(decimal.Context(**settings.get("decimal", {})))
