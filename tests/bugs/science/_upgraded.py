"""A simulated night that df82f81 begins and today's build takes over."""

import zlib

from _science import *

ARRAY = ["--antennas", 4, "--channels", 64, "--sample-rate", "128e3"]
NIGHT = ["observe", "--name", "night", *ARRAY, "--integration", 2, "--seconds", 30]
SUBMIT = [*NIGHT, "--pace", 1, "--submit"]
WORKER = ["worker", "--store", "store", "--threads", "1", "--memory", "512MiB", "--allow-programs"]


@contextlib.contextmanager
def upgraded_night(old):
    """`old` is that release's binary. Gives the night's folder once today's worker has changed a stage over."""
    with folder() as here:
        os.environ["KAHN_STORE"] = str(here / "store")
        with subprocess.Popen([old, *WORKER], cwd=here, stderr=subprocess.DEVNULL) as worker:
            try:
                until(lambda: run(old, "workers", cwd=here))
                run(old, *SUBMIT, cwd=here)
                sinks = lambda: json.loads(run(old, "status", "night", "--json", cwd=here).stdout)["sinks"]
                until(lambda: sinks()["gains"]["saved_bytes"] > 0)
            finally:
                worker.kill()
        with started(*WORKER, cwd=here):
            until(lambda: status("night", here)["changes"], 60)
            yield here


def differing_sinks(here):
    """Waits for the night's end, and gives the sinks that are not what its reference is."""
    kahn("wait", "night", cwd=here)
    last = status("night", here)
    (here / "status.json").write_text(json.dumps(last))
    reference = kahn(*NIGHT, "--reference", "right", "--changes", "status.json", cwd=here, check=False)
    if reference.returncode:
        verdict(reference.stderr.strip().replace("\n", " "), "")
    right = {path.stem: zlib.crc32(path.read_bytes()) for path in (here / "right").glob("*.bin")}
    saved = {name: own["crc32"] for name, own in last["sinks"].items()}
    return sorted(name for name in right.keys() | saved.keys() if right.get(name) != saved.get(name))
