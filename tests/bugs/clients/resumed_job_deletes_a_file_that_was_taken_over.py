"""Two jobs write one path, each with `replace = true`. The first writes a line and is cancelled; the second finishes.
When the first is submitted again it must fail, since it has had its one deletion and its file has been taken over. In the
control the first has no `replace`."""

from _clients import Site, conclude, until

TUESDAY = b"tuesday\n" * 3


def is_lost(replace):
    with Site() as site:
        file = site.dir / "result.txt"
        site.workers(1)

        def submit(name, replace):
            sink = {"kind": "write_file", "path": file.name, "replace": replace}
            site.must("submit", site.network(name, {"in": {"kind": "live", "size": 8}, "out": sink}))

        submit("monday", replace)
        site.must("feed", "monday", "in", "--keep-open", input=b"monday \n")
        until(lambda: file.exists() and file.read_bytes())
        site.must("cancel", "monday")
        submit("tuesday", True)
        site.must("feed", "tuesday", "in", input=TUESDAY)
        site.must("wait", "tuesday")
        site.must("feed", "monday", "in", "--offset", 8, input=b"monday \n")
        submit("monday", replace)
        code = site.kahn("wait", "monday").returncode
        print(f"replace = {replace}: the first job exits {code}, and the file has {file.read_bytes()}")
        return file.read_bytes() != TUESDAY


assert not is_lost(False), "the control failed"
conclude(is_lost(True) and "the first job deleted the second's result", "the file was left alone")
