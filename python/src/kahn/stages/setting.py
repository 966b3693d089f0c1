"""An attribute of a stage that `kahn set` may change while the job runs."""

import json
import math
from typing import Any, Generic, NamedTuple, TypeVar

from ..errors import StageError

Value = TypeVar("Value", bool, int, float, str)


class Setting(Generic[Value]):
    """Declared in the class, with a default that `__init__` may override. New values must have the default's type, and
    numbers must be from `low` to `high`."""

    def __init__(self, default: Value, *, low: float | None = None, high: float | None = None) -> None:
        if type(default) not in (bool, int, float, str):
            raise StageError(f"a setting is a bool, an int, a float or a str, and {default!r} is not")
        self.default: Value = default
        self.low, self.high = (None if it is None or math.isinf(it) else float(it) for it in (low, high))

    def __get__(self, stage: object, owner: type) -> Value:
        return self.default


class InForce(NamedTuple):
    """The settings under which a state was saved, and the identity of its code. They follow its pickle, as a line of JSON."""

    values: dict[str, Any]
    identity: str

    def trailer(self) -> bytes:
        return b"\n" + json.dumps(self).encode() if self.values else b""

    @classmethod
    def after(cls, saved: bytes) -> "InForce | None":
        """A pickle ends with a full stop."""
        return cls(*json.loads(saved[saved.rindex(b"\n") :])) if saved.endswith(b"]") else None


def declared_by(stage: object) -> dict[str, Setting[Any]]:
    owners = reversed(type(stage).__mro__)
    return {name: it for owner in owners for name, it in vars(owner).items() if isinstance(it, Setting)}


def described(stage: object) -> dict[str, dict[str, Any]]:
    """Each with its first value and its bounds, for a job."""
    found = {}
    for name, setting in declared_by(stage).items():
        kind, value = type(setting.default), getattr(stage, name)
        is_number = kind is float and isinstance(value, int | float) and math.isfinite(value)
        if not (is_number or kind is not float and type(value) is kind):
            raise StageError(
                f"the setting `{name}` is {value!r}, but must be like its default, {setting.default!r}"
            )
        if kind is int and not -(1 << 63) <= value < 1 << 64:
            raise StageError(f"the setting `{name}` is {value}, which takes over 64 bits; make it a text")
        found[name] = {"first": kind(value), "low": setting.low, "high": setting.high}
    return found
