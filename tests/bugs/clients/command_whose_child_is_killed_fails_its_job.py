"""A `command` runs its program through a shell, as the manual advises, and that program is killed once from outside. The manual says
that it is then run again. The job fails instead, with the advice to add code 137 to `success`, which would save cut output.
Right: it finishes with the right bytes. In the control the shell hands over to the program with `exec`."""

import os
import signal

from _clients import Site, conclude, until
from _stages import control

PROGRAM = "mkdir {dir}/once && echo $$ > {dir}/pid && exec sleep 60; cat"


def finishes(words):
    with Site() as site:
        program, pid = site.write("program.sh", PROGRAM.format(dir=site.dir)), site.dir / "pid"
        command = {"kind": "command", "command": ["sh", "-c", words.format(f"sh {program}")]}
        site.workers(1)
        processes = {"n": {"kind": "count", "tokens": 3}, "run": command, "out": {"kind": "sink"}}
        site.must("submit", site.network("job", processes))
        number = int(until(lambda: pid.exists() and pid.read_text()))
        os.kill(number, signal.SIGKILL)
        code = site.kahn("wait", "job").returncode
        print(f"{words.format('program')}: exit {code}", site.status("job").get("cause") or "")
        return code == 0 and site.saved("job") == 24


control(finishes("exec {}"))
conclude(not finishes("cat | {}") and "one kill from outside failed the job", "it was run again")
