"""Three parts of a DADA recording are joined with `cat`, as the manual allows. The middle one is short of its
`FILE_SIZE`, or the headers have no `FILE_SIZE`. Right: it plays as the separate parts do, or is refused."""

import random

from _clients import Site, conclude

PART = 1 << 20


def header(offset, states_size):
    size = f"FILE_SIZE {PART}\n" if states_size else ""
    text = (
        f"HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE 4096\n{size}OBS_OFFSET {offset}\nUTC_START 2026-03-01-22:00:00\n"
        "FREQ 150\nBW 2.5\nTSAMP 0.4\nNBIT 8\nNDIM 2\nNPOL 1\nNCHAN 1\n"
    )
    return text.encode().ljust(4096, b"\0")


def play(site, name, path):
    processes = {"play": {"kind": "recording", "path": str(path)}, "out": {"kind": "sink"}}
    done = site.kahn("run", site.network(name, processes), "--workers", 1)
    return None if done.returncode else site.must("cat", name, "out"), b"WARN" in done.stderr


def trial(lacking, states_size):
    with Site() as site:
        lengths, draw = [PART, PART - lacking, PART], random.Random(1).randbytes
        parts = [header(n * PART, states_size) + draw(length) for n, length in enumerate(lengths)]
        paths = [site.write(f"parts/night_{n * PART:016}.000000.dada", it) for n, it in enumerate(parts)]
        apart, _ = play(site, "apart", paths[0])
        assert apart[2 * PART :] == parts[2][4096:]
        joined, has_warned = play(site, "joined", site.write("joined.dada", b"".join(parts)))
        is_right = joined in (None, apart)
        print(
            f"{lacking} bytes short, FILE_SIZE {states_size}: right {is_right}, warned {has_warned}, "
            f"a header among the samples {b'HEADER DADA' in (joined or b'')}"
        )
        return is_right


assert trial(0, True), "the control failed"
conclude(
    not all([trial(300_000, True), trial(0, False)])
    and "a header was played as samples, and all after it at the wrong time, with exit 0",
    "joined parts played as separate ones do, or were refused",
)
