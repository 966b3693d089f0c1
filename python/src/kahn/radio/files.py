"""Output files that appear whole or not at all."""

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
    partial = whole.with_name(f"{whole.name}.partial")
    try:
        yield partial
        partial.replace(whole)
    finally:
        partial.unlink(missing_ok=True)
