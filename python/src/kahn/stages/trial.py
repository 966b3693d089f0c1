"""Testing one stage, with no network and no cluster."""

import os
import pickle
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..errors import StageError
from . import relay
from .batch import Written
from .instance import Instance
from .shipping import package_folders, process_of
from .stage import Stage

Outputs = dict[str, list[NDArray[Any]]]


class Trial:
    """A stage whose inputs end after the tokens fed to them. It runs in a fresh Python, as on a worker, and is left unchanged.

    An endless stage is stopped after `most_firings`.
    """

    def __init__(self, stage: Stage, *, most_firings: int = 10_000) -> None:
        self._program, self._most_firings = process_of(stage)["program"], most_firings
        self._model = Instance(self._program["code"])
        self._fed: list[list[bytes]] = [[] for _ in self._model.inputs]

    def feed(self, **inputs: Iterable[ArrayLike | bytes]) -> Self:
        """Adds tokens to the inputs of these names."""
        names = [port.name for port in self._model.inputs]
        for name, tokens in inputs.items():
            if name not in names:
                raise StageError(f"`{self._model.name}` has no input `{name}`; it has {names}")
            number = names.index(name)
            self._fed[number] += [self._model.inputs[number].checked(token).tobytes() for token in tokens]
        return self

    def run(self) -> Outputs:
        """The tokens of each output. It raises if the stage breaks what it declared of its ports."""
        return self._outputs(self._firings(restores=False))

    def check(self) -> Outputs:
        """As `run`, and checks that a run that is saved and restored at every firing does the same."""
        plain, restored = self._firings(restores=False), self._firings(restores=True)
        for index in range(max(len(plain), len(restored))):
            if plain[index : index + 1] != restored[index : index + 1]:
                raise self._model.unrepeatable(index + 1)
        return self._outputs(plain)

    def _firings(self, restores: bool) -> list[Written]:
        settings = {"PYTHONHASHSEED": "0", "OMP_NUM_THREADS": "1", **self._program["settings"]}
        settings["PYTHONPATH"] = os.pathsep.join(package_folders())
        with tempfile.TemporaryDirectory() as folder:
            file, request = Path(folder, "trial"), (self._program, self._fed, self._most_firings, restores)
            file.write_bytes(pickle.dumps(request))
            line = [sys.executable, "-P", "-m", "kahn.stages.trial_host", file, file.with_name("answer")]
            status = relay.run(list(map(str, line)), os.environ | settings)
            if not file.with_name("answer").exists():
                raise self._model.mistake(f"it ended Python, with status {status}", "fire")
            firings, error, report = pickle.loads(file.with_name("answer").read_bytes())
        if error is not None:
            raise error from StageError(report)
        return list(firings)

    def _outputs(self, firings: list[Written]) -> Outputs:
        ports = self._model.outputs
        outputs: Outputs = {port.name: [] for port in ports}
        for number, token in (write for writes in firings for write in writes):
            outputs[ports[number].name].append(ports[number].view(np.frombuffer(token, np.uint8)))
        return outputs
