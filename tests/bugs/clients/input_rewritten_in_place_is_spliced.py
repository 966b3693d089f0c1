"""An input file is written again (`cp new old`, or `program > old`) while a job reads it. No worker fails.
Right: the job fails and names the file, or saves only the contents that it was submitted with."""

from _clients import Site, conclude, until


def lines(day):
    return "".join(f"{day} {number:011}\n" for number in range(200_000)).encode()


def trial(reader, in_place):
    with Site() as site:
        site.workers(1)
        path = site.write("input.txt", lines("mon"))
        # The gate holds the reader back until the file has been written again.
        processes = {
            "read": {**reader, "path": "input.txt"},
            "gate": {"kind": "live", "size": 8},
            "pass": {"kind": "select"},
            "out": {"kind": "sink"},
        }
        channels = [("gate", "pass.0"), ("read", "pass.1"), ("pass", "out")]
        site.must("submit", site.network("job", processes, channels, capacity="64KiB"))
        site.must("feed", "job", "gate", "--keep-open", input=bytes(8 * 5))
        until(lambda: site.saved("job"))
        if not in_place:
            path.unlink()
        path.write_bytes(lines("tue"))
        site.must("feed", "job", "gate", input=bytes(8 * 200))
        code, saved = site.kahn("wait", "job").returncode, site.must("cat", "job", "out")
        text = f"{reader['kind']}: exit {code}, {saved.count(b'mon')} old lines and {saved.count(b'tue')} new"
        print(text if in_place else f"control, a new inode: {text}")
        return text if code == 0 and saved != lines("mon") else None


READERS = [{"kind": "read_lines", "lines": 1000}, {"kind": "read_records", "size": 16, "records": 1000}]
assert not trial(READERS[0], in_place=False), "the control failed"
wrong = [text for reader in READERS if (text := trial(reader, in_place=True))]
conclude("; ".join(wrong), "two files were not spliced")
