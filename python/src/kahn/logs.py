"""What stages log. It leaves a worker on its standard error, in the form that `logging.basicConfig` would give it."""

import logging
import re
import warnings
from collections.abc import Iterable
from typing import Any

LINE = re.compile(r"(DEBUG|INFO|WARNING|ERROR|CRITICAL):([^:]+):(.*)")

Levels = dict[str, int]


def levels_of(loggers: Iterable[logging.Logger]) -> Levels:
    """Those that the script has set, of the root and of these loggers."""
    root = logging.root.level
    own = {it.name: level for it in loggers if (level := it.getEffectiveLevel()) != root}
    return own if root == logging.WARNING else own | {"root": root}


def adopt(levels: Levels) -> None:
    for name, level in levels.items():
        logging.getLogger(name).setLevel(level)


class _EachLine(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        lines = super().format(record).splitlines() or [""]
        return "\n".join(f"{record.levelname}:{record.name}:{line}" for line in lines)


def write_to_standard_error() -> None:
    """With warnings, unless the stage has set up handlers of its own."""

    def warn(message: Warning | str, category: type[Warning], file: str, line: int, *_: Any) -> None:
        logging.getLogger("py.warnings").warning("%s", warnings.formatwarning(message, category, file, line))

    logging.lastResort = logging.StreamHandler()
    logging.lastResort.setFormatter(_EachLine())
    warnings.showwarning = warn  # type: ignore[assignment]


def pass_on(line: str) -> bool:
    """Logs a worker's line here as its stage did there, if it is a stage's."""
    if found := LINE.fullmatch(line):
        logging.getLogger(found[2]).log(getattr(logging, found[1]), "%s", found[3])
    return found is not None
