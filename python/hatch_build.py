"""Puts the `kahn` binary in the wheel.

It is built with cargo, unless `KAHN_BINARY` names one. If that is empty, the wheel has none.
"""

import json
import os
import platform
import subprocess
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class BinaryHook(BuildHookInterface):  # type: ignore[misc]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        binary = os.environ.get("KAHN_BINARY")
        if binary == "" or version == "editable":
            return
        # A binary runs with the C library that it was linked against, or a later one.
        glibc = platform.libc_ver()[1].replace(".", "_")
        system = f"manylinux_{glibc}" if glibc else "linux"
        build_data["tag"], build_data["pure_python"] = f"py3-none-{system}_{platform.machine()}", False
        build_data["shared_scripts"] = {binary or self._build(): "kahn"}

    def _build(self) -> str:
        command = ["cargo", "build", "--release", "--locked", "--bin", "kahn"]
        command += ["--message-format", "json-render-diagnostics"]
        lines = subprocess.check_output(command, cwd=Path(self.root).parent).splitlines()
        return next(str(path) for line in lines if (path := json.loads(line).get("executable")))
