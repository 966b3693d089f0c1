"""What can go wrong."""

from typing import Any

from .status import Status


class KahnError(Exception):
    """A command failed. The message is the cause that `kahn` gave."""


class BadInput(KahnError, ValueError):
    """The request was refused before anything ran."""


class StageError(BadInput):
    """A Python stage breaks a rule, or its own declaration."""


class JobStopped(KahnError):
    """A job stopped without finishing. The message has the cycle or the cause."""

    def __init__(self, message: str, status: Status) -> None:
        super().__init__(message)
        self.status = status

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (*self.args, self.status), vars(self)
