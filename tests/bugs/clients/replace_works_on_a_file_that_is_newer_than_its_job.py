"""A resumed job deletes no file that has changed since it first started. That must not stop a job that goes on in its own file,
whose label is gone, nor a mend that sets `replace = true`."""

from _clients import Site, conclude, until

LINE = b"monday \n"


def outcome(is_mended):
    with Site() as site:
        file = site.dir / "result.txt"
        lines = {"kind": "read_lines", "path": str(site.write("lines.txt", LINE * 2))}
        source = lines if is_mended else {"kind": "live", "size": 8}
        site.workers(1)

        def submit(replace, *flags):
            sink = {"kind": "write_file", "path": file.name, "replace": replace}
            site.must("submit", site.network("job", {"in": source, "out": sink}), *flags)

        if is_mended:
            site.write(file.name, "something else")
            submit(False)
            assert site.kahn("wait", "job").returncode == 1
            site.write(file.name, "something newer")
            submit(True, "--mend")
        else:
            submit(True)
            site.must("feed", "job", "in", "--keep-open", input=LINE)
            until(lambda: site.status("job")["state"] == "running" and file.exists() and file.read_bytes())
            site.must("cancel", "job")
            (site.dir / ".result.txt.kahn").unlink()
            site.must("feed", "job", "in", "--offset", 8, input=LINE)
            submit(True)
        return site.kahn("wait", "job").returncode, file.read_bytes()


outcomes = [outcome(is_mended) for is_mended in (False, True)]
conclude(outcomes != [(0, LINE * 2)] * 2 and f"the jobs gave {outcomes}", "both jobs finished their files")
