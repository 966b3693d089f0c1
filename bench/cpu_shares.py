"""Divides the workers' CPU time between the stages, the runtime, sockets and the rest, by sampling with `perf`."""

from __future__ import annotations

import contextlib
import re
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator

from cluster import Cluster

FUNCTIONS_SHOWN = 12
# The first part whose pattern is in a sample's kernel stack takes it.
KERNEL_PARTS = {
    "page faults": re.compile("exc_page_fault|madvise"),
    "sockets": re.compile("sock_|tcp_|epoll|net_rx|skb"),
    "store": re.compile("vfs_|sys_(f(data)?sync|open|rename|link|unlink|mkdir|statx|getdents|close)"),
    "scheduling and interrupts": re.compile(""),
}
# These look only at the function that was running. Nearly all that tokio does is to serve sockets.
USER_PARTS = {
    "stages": re.compile("kahn_(dsp|radio|kinds|recordings)|libm::"),
    "copying and clearing": re.compile("mem(move|cpy|set)|malloc_zero"),
    "sockets": re.compile(
        "kahn_transport|kahn_runtime::(peers|wire)|tokio::|poll_fn|mio::|epoll|recv|writev"
    ),
    "runtime": re.compile(""),
}


def running_function(stack: str) -> str:
    return stack.strip().partition("\n")[0].partition(" ")[2]


def part_of(stack: str) -> str:
    """Takes one sample's frames, innermost first, each an address and a name."""
    if stack.lstrip().startswith("ffff"):
        return next(part for part, pattern in KERNEL_PARTS.items() if pattern.search(stack))
    return next(part for part, pattern in USER_PARTS.items() if pattern.search(running_function(stack)))


@contextlib.contextmanager
def reported(workers: Cluster) -> Iterator[None]:
    """Samples the workers meanwhile, and then prints the shares. Whatever isn't known counts as the runtime's."""
    file, pids = workers.folder / "perf.data", ",".join(str(worker.pid) for worker in workers.workers)
    record = [
        "perf",
        "record",
        "--quiet",
        "--no-buildid",
        "-g",
        "--freq=49",
        f"--pid={pids}",
        f"--output={file}",
    ]
    with subprocess.Popen(record) as perf:
        try:
            yield
        finally:
            perf.send_signal(signal.SIGINT)
    script = ["perf", "script", "--fields=ip,sym", f"--input={file}"]
    text = subprocess.run(script, stdout=subprocess.PIPE, text=True, check=True).stdout
    samples = [(part_of(stack), running_function(stack)) for stack in text.split("\n\n") if stack.strip()]
    parts = Counter(part for part, _ in samples)
    shares = ", ".join(f"{part} {count / parts.total():.1%}" for part, count in parts.most_common())
    print(f"CPU, by {parts.total()} samples: {shares}")
    for part, _ in parts.most_common():
        functions = Counter(function for its_part, function in samples if its_part == part)
        for function, count in functions.most_common(FUNCTIONS_SHOWN):
            print(f"{count / len(samples):7.2%} {part}: {function}")
