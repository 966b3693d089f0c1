"""Testing one stage, with no network and no cluster."""

from collections import deque
from collections.abc import Iterable
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..errors import StageError
from .instance import Instance, Written
from .shipping import process_of
from .stage import Stage

Outputs = dict[str, list[NDArray[Any]]]


class Trial:
    """A stage whose inputs end after the tokens fed to them. It is made as on a worker, and left unchanged.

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

    def _opened(self) -> Instance:
        instance = Instance(self._program["code"])
        instance.open()
        return instance

    def _firings(self, restores: bool) -> list[Written]:
        instance, queues = self._opened(), [deque(tokens) for tokens in self._fed]
        firings: list[Written] = []
        while instance.reads is not None and len(firings) < self._most_firings:
            tokens = []
            for number in instance.reads:
                if queues[number]:
                    tokens.append((number, queues[number].popleft()))
                elif not instance.inputs[number].may_end:
                    break
            firings.append(instance.fire_apart(tokens))
            if restores:
                saved = instance.save()
                instance.check_size(len(saved), self._program["state_bytes"])
                instance.check_saved(saved)
                instance = self._opened()
                instance.restore(saved)
        return firings

    def _outputs(self, firings: list[Written]) -> Outputs:
        ports = self._model.outputs
        outputs: Outputs = {port.name: [] for port in ports}
        for number, token in (write for writes in firings for write in writes):
            outputs[ports[number].name].append(ports[number].view(np.frombuffer(token, np.uint8)))
        return outputs
