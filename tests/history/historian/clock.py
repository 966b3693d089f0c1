"""The date as one host's programs see it. libfaketime shifts it, so the machine's own clock is never set."""

from pathlib import Path

LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


class Clock:
    def __init__(self, file: Path) -> None:
        if LIBRARY is None:
            raise FileNotFoundError("clock jumps need libfaketime")
        self.file = file
        self.shift(0)
        self.environment = {
            "LD_PRELOAD": str(LIBRARY),
            "FAKETIME_TIMESTAMP_FILE": str(file),
            "FAKETIME_CACHE_DURATION": "1",
            "DONT_FAKE_MONOTONIC": "1",
        }

    def shift(self, seconds: int) -> None:
        """It takes effect within a second."""
        draft = self.file.with_suffix(".draft")
        draft.write_text(f"{seconds:+}\n")
        draft.replace(self.file)
