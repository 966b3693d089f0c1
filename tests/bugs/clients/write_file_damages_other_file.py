"""`write_file` without `replace` meets a file that is not its own: one put there while the job was cancelled, one that
a second job writes too, and its own after it was emptied. It must leave the other file alone, and must not finish over
wrong contents."""

import os
import struct
import time

from _clients import Site, conclude, until

OTHER = b"another job's results\n" * 1000


def numbers(first, count):
    return struct.pack(f"<{count}Q", *range(first, first + count))


def chain(site, name, middle, **source):
    return site.network(
        name,
        {
            "numbers": {"kind": "count", "tokens": 3000, **source},
            "middle": middle,
            "report": {"kind": "write_file", "path": "report.bin"},
        },
    )


def resumed(swaps):
    """All of the job's matches come early."""
    with Site() as site:
        network, path = (
            chain(site, "job", {"kind": "filter", "modulus": 10**6, "high": 10}, rate=300),
            site.dir / "report.bin",
        )
        site.workers(1)
        site.must("submit", network)
        until(lambda: path.exists() and path.stat().st_size)
        time.sleep(5)
        site.must("cancel", "job")
        time.sleep(1)
        if swaps:
            path.unlink()
            path.write_bytes(OTHER)
        site.must("submit", network)
        code = site.kahn("wait", "job").returncode
        print(
            f"resumed, swaps={swaps}: exit {code}; the file has {path.stat().st_size} bytes: {path.read_bytes()[:21]}"
        )
        return path.read_bytes() != (OTHER if swaps else numbers(0, 10))


def together():
    with Site() as site:
        firsts = {"a": 0, "b": 10**6}
        for name, first in firsts.items():
            site.kahn(
                "submit",
                chain(
                    site,
                    name,
                    {"kind": "command", "command": ["sh", "-c", "sleep 0.5; cat"]},
                    start=first,
                    tokens=8,
                ),
            )
        site.workers(1, threads=2)
        finished = [name for name in firsts if site.kahn("wait", name).returncode == 0]
        found = (site.dir / "report.bin").read_bytes()
        print(f"two jobs: {finished} finished; the file has {struct.unpack(f'<{len(found) // 8}Q', found)}")
        return any(found != numbers(firsts[name], 8) for name in finished)


def emptied():
    with Site() as site:
        path = site.dir / "report.bin"
        site.workers(1)
        site.must("submit", chain(site, "job", {"kind": "add", "amount": 1}, rate=700))
        until(lambda: path.exists() and path.stat().st_size > 8000)
        os.truncate(path, 0)
        code = site.kahn("wait", "job").returncode
        found = path.read_bytes()
        print(
            f"emptied: exit {code}; the file has {len(found)} bytes, of which the first {len(found) - len(found.lstrip(bytes(1)))} are zeros"
        )
        return code == 0 and found != numbers(1, 3000)


assert not resumed(False), "the control failed"
cases = {
    "a resumed job cut another file short": resumed(True),
    "two jobs finished over one file": together(),
    "a job finished with zeros for its output": emptied(),
}
conclude("; ".join(name for name, is_wrong in cases.items() if is_wrong), "no file was damaged unseen")
