"""A job that ends in `write_file` loses its worker, and is given a `set` or a `stop` before it runs again. As with a
`sink`, that must take effect after all that has been written: the job finishes, and the file only grows."""

import time

from _clients import Site, conclude, until


def attempt(command, last):
    with Site() as site:
        network = site.network(
            "job",
            {
                "numbers": {"kind": "count", "tokens": 700},
                "slow": {"kind": "command", "command": ["sh", "-c", "sleep 0.005; cat"]},
                "scale": {"kind": "map", "mul": 1},
                "out": {"kind": "write_file", "path": "out.bin"}
                if last == "write_file"
                else {"kind": "sink"},
            },
            capacity=64,
        )
        path = site.dir / "out.bin"

        def output():
            if last == "sink":
                return site.kahn("cat", "job", "out").stdout
            return path.read_bytes() if path.exists() else b""

        (worker,) = site.workers(1)
        site.must("submit", network)
        until(output)
        time.sleep(3)
        worker.kill()
        worker.wait()
        before = output()
        if site.kahn(*command).returncode == 2:
            return False
        site.worker()
        done, after = site.kahn("wait", "job"), output()
        cause = (
            done.stderr.decode().strip().splitlines()[-1].replace(str(site.dir), "")
            if done.returncode
            else ""
        )
        print(
            f"{command[0]} with a {last}: exit {done.returncode}, {len(before)} bytes before and {len(after)} after {cause}"
        )
        if done.returncode:
            site.must("submit", network)
            print("  submitted again: exit", site.kahn("wait", "job").returncode)
        return done.returncode != 0 or not after.startswith(before)


commands = {"set": ["set", "job", "scale", "mul=2"], "stop": ["stop", "job"]}
assert not any(attempt(command, "sink") for command in commands.values()), "the control failed"
wrong = [name for name, command in commands.items() if any(attempt(command, "write_file") for _ in range(3))]
conclude(
    wrong and f"{' and '.join(wrong)} took effect before the end of the written file", "the file only grew"
)
