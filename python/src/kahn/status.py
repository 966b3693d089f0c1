"""The JSON of `kahn status` and `kahn events`, typed."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, NotRequired, Self, TypedDict

State = Literal[
    "waiting", "running", "paused", "finished", "deadlocked", "out_of_memory", "failed", "cancelled"
]

Event = TypedDict(
    "Event",
    {
        "time": float,
        "event": str,
        "channel": NotRequired[str],
        "from": NotRequired[int],
        "to": NotRequired[int],
        "reason": NotRequired[str],
        "stalled_ms": NotRequired[float],
        "cycle": NotRequired[list[str]],
        "chain": NotRequired[list[str]],
        "waits": NotRequired[list[dict[str, Any]]],
        "cause": NotRequired[str],
        "advice": NotRequired[str],
        "lost": NotRequired[list[str]],
        "paused_ms": NotRequired[float],
    },
)


@dataclass(frozen=True)
class SinkStatus:
    """What one sink has saved."""

    saved_bytes: int
    crc32: int
    ended: bool
    stuck: bool
    freed_bytes: int = 0


@dataclass(frozen=True)
class Status:
    """Where a job stood at one moment. `json` has every field, those named here too."""

    name: str
    state: State
    cause: str | None
    stopped_at: float | None
    sinks: Mapping[str, SinkStatus] = field(repr=False)
    json: Mapping[str, Any] = field(repr=False)

    @classmethod
    def from_json(cls, json: Mapping[str, Any]) -> Self:
        sinks = {
            name: SinkStatus(
                sink["saved_bytes"], sink["crc32"], sink["ended"], sink["stuck"], sink["freed_bytes"]
            )
            for name, sink in json["sinks"].items()
        }
        return cls(json["name"], json["state"], json["cause"], json["stopped_at"], sinks, json)
