"""Stages of a user's own in an observation."""

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from ..network import plain_value
from ..stages.shipping import process_of
from ..stages.stage import Stage

Process = Stage | Mapping[str, object]
"""A Python stage, or a `kind` and its parameters."""


@dataclass(frozen=True)
class Tap:
    """Sends a copy of a stream, such as `"channelizer.voltages"`, through stages to sinks called `name`."""

    name: str
    stream: str
    through: Sequence[Process] = ()
    save: bool = True
    """False if the last stage writes nothing."""


def changes_json(replace: Mapping[str, Process], taps: Iterable[Tap]) -> str | None:
    """The value of `kahn observe --own-stages`, if there are any."""
    changes = {
        "replace": {name: _table(process) for name, process in replace.items()},
        "taps": [
            {
                "name": tap.name,
                "from": tap.stream,
                "through": list(map(_table, tap.through)),
                "save": tap.save,
            }
            for tap in taps
        ],
    }
    return json.dumps(changes, default=plain_value) if any(changes.values()) else None


def _table(process: Process) -> dict[str, object]:
    return dict(process) if isinstance(process, Mapping) else process_of(process)
