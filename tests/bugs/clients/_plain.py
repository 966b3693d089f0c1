"""Comparing what a job saves with what the same stage gives in plain Python."""

import json

import numpy as np
from _clients import Site
from _stages import chain

TOKENS = 4
STAGE = """
import kahn
import numpy as np
{top}

class Stage(kahn.Stage):
    memory = 400 << 20
    values = kahn.In(np.uint64)
    out = kahn.Out(np.float64, most=64)

    def fire(self, state, values):
        self.out.write(answer(int(values[0])))


if __name__ == "__main__":
    import json
    print(json.dumps([float(it) for n in range({tokens}) for it in answer(n)]))
"""


def compare(name, top):
    """`top` defines `answer(n)`. Gives the job's exit code, and whether it saved what plain Python gives."""
    with Site() as site:
        file = chain(site, name, STAGE.format(top=top, tokens=TOKENS), tokens=TOKENS)
        plain = json.loads(site.python(f"{name}_stage.py").stdout)
        done = site.kahn("run", file, "--workers", 1, "--threads", 1)
        saved = np.frombuffer(site.kahn("cat", name, "out").stdout).tolist()
        print(f"{name}: exit {done.returncode}\n  plain Python: {plain}\n  saved:        {saved}")
        if done.returncode:
            print(done.stderr.decode()[-400:])
        return done.returncode, saved == plain


def silently_wrong(cases):
    """The names of those that finish with other numbers. A refusal is no wrong answer."""
    return [name for name, top in cases.items() if compare(name, top) == (0, False)]
