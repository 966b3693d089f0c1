"""docs/systemd.md says which systemd the units need. They use the specifier %d, which came in systemd 251. Right: the two agree.
It reads the repository at $KAHN_SOURCE (default: the current folder). If $OLD_SYSTEMD_ANALYZE is the command of an older systemd, that is asked too."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

source = Path(os.environ.get("KAHN_SOURCE", "."))
units = sorted(source.glob("deploy/systemd/*.service"))
least = int(re.search(r"systemd (\d+) or later", (source / "docs/systemd.md").read_text())[1])
users = [unit.name for unit in units if re.search(r"^[^#\n]*%d", unit.read_text(), re.MULTILINE)]
if analyze := os.environ.get("OLD_SYSTEMD_ANALYZE"):
    said = subprocess.run(
        [*shlex.split(analyze), "verify", "--man=no", *units], capture_output=True, text=True
    ).stderr
    print(*(line for line in said.splitlines() if "kahn-" in line), sep="\n")
if users and least < 251:
    print(f"WRONG: the manual asks for systemd {least}, and before 251 {' and '.join(users)} cannot start")
    sys.exit(1)
print("RIGHT: the units use nothing that the documented systemd lacks")
