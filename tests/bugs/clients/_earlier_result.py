"""A job whose `write_file` finds an earlier result at its path."""

from _clients import Site

OUTPUT = b"heading\nnew\n"
OTHER, SAME_HEADING = b"other\nold\n", b"heading\nold\n"


class Clash(Site):
    def fail_on(self, earlier):
        """Gives the advice."""
        self.earlier, self.file, self.away = earlier, self.write("out.txt", earlier), self.dir / "away.txt"
        self.write("in.txt", OUTPUT)
        done = self.run()
        assert done.returncode != 0 and self.file.read_bytes() == earlier, done.stderr
        return done.stderr

    def run(self, *flags, **more):
        sink = {"kind": "write_file", "path": "out.txt", **more}
        network = self.network("job", {"in": {"kind": "read_lines", "path": "in.txt"}, "out": sink})
        return self.kahn("run", network, "--workers", 1, *flags)

    def finishes(self, *flags, **more):
        done = self.run(*flags, **more)
        print(f"{self.earlier}, {flags}: exit {done.returncode}", self.status("job").get("cause"))
        return done.returncode == 0 and self.file.read_bytes() == OUTPUT

    def finishes_after_a_move(self):
        self.file.rename(self.away)
        has_finished = self.finishes()
        assert self.away.read_bytes() == self.earlier
        return has_finished
