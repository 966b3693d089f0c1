"""A DADA recorder stopped just as it began its third file, as on a full disk. That file is empty, or ends within its header. The same for
parts that were joined. Right: the two whole parts play. In the control, the cut is a little later, among the third part's samples."""

from _files import CONTROL, TMP, compare, finish, noise, play

SIZE, want = 400_000, noise(1500)


def part(number):
    keys = {
        "HEADER": "DADA",
        "HDR_VERSION": "1.0",
        "HDR_SIZE": 4096,
        "FILE_SIZE": SIZE,
        "OBS_OFFSET": number * SIZE,
        "UTC_START": "2026-03-01-00:00:00",
        "FREQ": 150,
        "BW": 0.4,
        "TSAMP": 2.5,
        "NBIT": 8,
        "NDIM": 2,
        "NPOL": 1,
        "NCHAN": 1,
    }
    header = "".join(f"{key} {value}\n" for key, value in keys.items()).encode().ljust(4096, b"\0")
    return header + want.tobytes()[number * SIZE :][:SIZE]


faults = []
for name, left, is_joined in [("empty", 0, False), ("cut", 2048, False), ("joined", 2048, True)]:
    parts = [part(0), part(1), part(2)[: 4896 if CONTROL else left]]
    (TMP / name).mkdir()
    for number, contents in enumerate([b"".join(parts)] if is_joined else parts):
        (TMP / name / f"2026-03-01-00:00:00_{number * SIZE:016}.000000.dada").write_bytes(contents)
    saved, message = play(name, min((TMP / name).iterdir()))
    if saved is None:
        faults.append(f"{name}: refused ({message.split(': ')[-1]})")
    elif compare(saved, want[:1000]) != ([], []):
        faults.append(f"{name}: other samples")
finish(not faults, "; ".join(faults) or "the whole parts play")
