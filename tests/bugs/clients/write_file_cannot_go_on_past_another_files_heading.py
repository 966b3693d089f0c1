"""A job's `write_file` finds an earlier result at its path, with the same heading. The job fails, and names remedies.
After any of those, it must finish with its whole output."""

from concurrent.futures import ThreadPoolExecutor

from _clients import Site, conclude

OUTPUT = b"heading\nnew\n"


def is_stuck(earlier, remedy):
    with Site() as site:
        file = site.write("out.txt", earlier)
        site.write("in.txt", OUTPUT)

        def run(*flags, **more):
            sink = {"kind": "write_file", "path": "out.txt", **more}
            network = site.network("job", {"in": {"kind": "read_lines", "path": "in.txt"}, "out": sink})
            return site.kahn("run", network, "--workers", 1, *flags)

        advice = run().stderr
        assert b"`replace = true`" in advice
        if remedy == "move" and b"move it away" not in advice:
            return False
        if remedy == "move":
            file.rename(site.dir / "away.txt")
        done = run() if remedy == "move" else run("--mend", replace=True)
        print(f"{earlier}, {remedy}: exit {done.returncode}", site.status("job").get("cause"))
        return done.returncode != 0 or file.read_bytes() != OUTPUT


with ThreadPoolExecutor() as pool:
    stuck = list(pool.map(is_stuck, [b"other\nold\n"] * 2 + [b"heading\nold\n"] * 2, ["move", "replace"] * 2))
assert not any(stuck[:2]), "the control failed"
conclude(any(stuck) and "the job fails again after the remedy that it named", "it finished")
