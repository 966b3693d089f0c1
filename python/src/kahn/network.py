"""Building a network file. `kahn` checks it, when it is submitted."""

import json
import os
from collections.abc import Iterable, Mapping
from copy import deepcopy
from itertools import pairwise
from pathlib import Path
from typing import Any, Self

import numpy as np

from .binary import PathLike
from .errors import BadInput
from .stages.shipping import process_of
from .stages.stage import Stage

Size = int | str
"""Bytes, or text such as `"4KiB"`."""


class Network:
    """Processes and the channels between them. `document` is what the file will hold."""

    def __init__(self, name: str, *, capacity: Size | None = None) -> None:
        self.document: dict[str, Any] = _given(name=name, capacity=capacity, processes={}, channels=[])

    @classmethod
    def from_document(cls, document: Mapping[str, Any]) -> Self:
        """A network from the parsed JSON or TOML of a network file."""
        network = cls(document["name"])
        network.document.update(deepcopy(document))
        return network

    @property
    def name(self) -> str:
        return str(self.document["name"])

    def add(self, name: str, kind: str | Stage, /, *, group: str | None = None, **parameters: object) -> str:
        """Adds a process of a kind, or a Python stage, and returns its name. A parameter of None is left out."""
        if name in self.document["processes"]:
            raise BadInput(f"the network already has a process `{name}`")
        if parameters and not isinstance(kind, str):
            raise BadInput(f"give `{next(iter(parameters))}` to the stage's class, and not to `add`")
        process = {"kind": kind} if isinstance(kind, str) else process_of(kind)
        self.document["processes"][name] = process | _given(group=group, **parameters)
        return name

    def connect(
        self,
        writer: str,
        reader: str,
        *,
        capacity: Size | None = None,
        initial: Iterable[float] | None = None,
    ) -> None:
        """Adds a channel. Each end is `process.port`, or `process` for port 0."""
        tokens = None if initial is None else list(initial)
        channel = {"from": writer, "to": reader} | _given(capacity=capacity, initial=tokens)
        self.document["channels"].append(channel)

    def chain(self, *ends: str) -> None:
        """Connects each to the next."""
        for writer, reader in pairwise(ends):
            self.connect(writer, reader)

    def save(self, path: PathLike) -> None:
        """Writes the network as JSON, so the path should end in `.json`."""
        Path(path).write_text(json.dumps(self.document, default=plain_value) + "\n", encoding="utf-8")


def _given(**fields: object) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def plain_value(value: object) -> object:
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    if isinstance(value, os.PathLike):
        return os.path.abspath(value)
    raise BadInput(f"a network file cannot hold {value!r}")
