"""The program that runs a trial's firings. It reads the request from one file, and writes the answer to another."""

import faulthandler
import pickle
import sys
import traceback
from collections import deque
from pathlib import Path
from typing import Any

import cloudpickle

from ..errors import StageError
from . import relay, settings
from .batch import Written
from .instance import Instance


def _opened(program: dict[str, Any]) -> Instance:
    instance = Instance(program["code"])
    instance.open()
    return instance


def _firings(
    program: dict[str, Any], fed: list[list[bytes]], most_firings: int, restores: bool
) -> list[Written]:
    instance, queues = _opened(program), [deque(tokens) for tokens in fed]
    instance.connect(True, 0)
    firings: list[Written] = []
    while instance.reads is not None and len(firings) < most_firings:
        tokens = []
        for number in instance.reads:
            if queues[number]:
                tokens.append((number, queues[number].popleft()))
            elif not instance.inputs[number].may_end:
                break
        firings.append(instance.fire_apart(tokens))
        if restores:
            instance.sync()
            saved = instance.save()
            instance.check_saved(saved)
            instance = _opened(program)
            instance.restore(saved)
            instance.connect(False, 0)
    instance.sync()
    return firings


def _failure(error: BaseException) -> bytes:
    """A pickle has no traceback, and not every error can be made again from one."""
    report = "".join(traceback.format_exception(error))
    try:
        pickle.loads(answer := bytes(cloudpickle.dumps(([], error, report))))
    except Exception:  # noqa: BLE001
        return pickle.dumps(([], StageError(report), report))
    return answer


def main(request: Path, answer: Path, pipe: int) -> None:
    relay.send_to(pipe)
    faulthandler.enable()
    settings.adopt_variables()
    try:
        answer.write_bytes(pickle.dumps((_firings(*pickle.loads(request.read_bytes())), None, "")))
    except BaseException as error:  # noqa: BLE001
        answer.write_bytes(_failure(error))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
