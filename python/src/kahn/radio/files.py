"""Output files that appear whole or not at all."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..binary import PathLike
from ..errors import BadInput


@contextmanager
def replacing(path: PathLike) -> Iterator[Path]:
    """Gives the path to write to. It takes the place of `path` only if the block succeeds."""
    whole = Path(path).expanduser()
    if whole.exists() and not whole.is_file():
        raise BadInput(f"{whole} exists, and is not a plain file")
    whole.parent.mkdir(parents=True, exist_ok=True)
    # Another command may be writing the same file.
    partial = whole.with_name(f"{whole.name}.{secrets.token_hex(6)}.partial")
    try:
        yield partial
        # Once the job is removed, this is the only copy.
        _sync(partial)
        partial.replace(whole)
        _sync(whole.parent)
    finally:
        partial.unlink(missing_ok=True)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
