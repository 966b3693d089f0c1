"""A `write_file` with `replace = true` fails on yesterday's result, since its worker may not write there. The user puts that
right with `chmod -R`, and submits the job again. It has deleted nothing and written nothing, so it must replace the file,
or fail with a remedy that works, since that looks just like a file which was moved there.
In the control only the directory's mode is changed."""

from _clients import KAHN, Site, conclude, until

OUTPUT, OLD = b"heading\ntoday's\n", b"heading\nearlier\n"


def complaint(changes_file):
    with Site() as site:
        file = site.write("results/out.txt", OLD)
        file.chmod(0o444)
        file.parent.chmod(0o555)
        # Root would pass over the modes.
        drop = (
            ["--bounding-set=-dac_override", "--inh-caps=-dac_override"] if site.dir.owner() == "root" else []
        )
        site.start(*drop, KAHN, "worker", "--threads", 1, "--allow-programs", program="setpriv")
        until(site.listed)
        sink = {"kind": "write_file", "path": str(file), "replace": True}
        network = site.network("job", {"in": {"kind": "live", "size": 8}, "out": sink})

        def attempt(*flags):
            site.must("submit", network, *flags)
            site.kahn("wait", "job")
            return site.status("job").get("cause")

        assert "Permission denied" in attempt()
        site.must("feed", "job", "in", input=OUTPUT)
        file.parent.chmod(0o755)
        if changes_file:
            file.chmod(0o644)
        if (cause := attempt()) and changes_file and "move it away" in cause:
            assert file.read_bytes() == OLD
            file.rename(site.dir / "away.txt")
            cause = attempt()
        assert cause or file.read_bytes() == OUTPUT
        return cause


assert not complaint(False), "the control failed"
conclude(complaint(True), "the file is replaced")
