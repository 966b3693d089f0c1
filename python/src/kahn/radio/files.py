"""Output files that appear whole or not at all."""

import os
import re
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ..binary import PathLike
from ..errors import BadInput

PARTIAL = re.compile(r".*\.[0-9a-f]{12}\.partial", re.DOTALL)


def partial_suffix() -> str:
    """What ends the name of an unfinished file: no user's, and no other command's."""
    return f".{secrets.token_hex(6)}.partial"


@contextmanager
def replacing(path: PathLike) -> Iterator[Path]:
    """Gives the path to write to. It takes the place of `path` only if the block succeeds."""
    whole = Path(path).expanduser()
    if whole.exists() and not whole.is_file():
        raise BadInput(f"{whole} exists, and is not a plain file")
    whole.parent.mkdir(parents=True, exist_ok=True)
    partial = whole.with_name(whole.name + partial_suffix())
    try:
        yield partial
        # Once the job is removed, this is the only copy.
        sync(partial)
        partial.replace(whole)
        sync(whole.parent)
    finally:
        partial.unlink(missing_ok=True)


@contextmanager
def new_folder(whole: Path) -> Iterator[Path]:
    """Gives a folder for files that the block syncs. It gets its name only if the block succeeds."""
    partial = whole.with_name(f".{whole.name}{partial_suffix()}")
    partial.mkdir()
    try:
        yield partial
        sync(partial)
        partial.rename(whole)
        sync(whole.parent)
    finally:
        shutil.rmtree(partial, ignore_errors=True)


def clear_partial(folder: Path) -> None:
    """Removes what writers left there that were killed. None may be at work."""
    for path in folder.glob("*.partial"):
        if PARTIAL.fullmatch(path.name):
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
