"""Each VDIF file has one flipped bit in one header, and no other fault: in the thread's number of a file with two threads, or in the first or the last
frame's second. Right: it plays, with at most the damaged frame missing. In the control, the flipped bit is in the second of a frame in the middle."""

import numpy as np
from _files import CONTROL, TMP, finish, frame, noise, play

want, other = noise(2500), noise(2500, 2)
one = [frame(parts, index, 1000) for index, parts in enumerate(want)]
two = [
    frame(both[index], index, 1000, thread=thread)
    for index in range(2500)
    for thread, both in enumerate([want, other])
]
short = [frame(parts, index, 1000, states_rate=False) for index, parts in enumerate(want[:600])]
# The frames, which of them is damaged, the byte and the bit, and the parameters.
cases = {
    "thread": (two, 2001, 14, 0, {}),
    "first": (one, 0, 0, 0, {}),
    "last": (one, 2499, 0, 1, {}),
    "short": (short, 599, 0, 0, {"sample_rate": 400_000}),
}
faults = []
for name, (frames, place, byte, bit, parameters) in cases.items():
    place, byte = (300, 0) if CONTROL else (place, byte)
    frames = [bytearray(it) for it in frames]
    frames[place][byte] ^= 1 << bit
    (TMP / f"{name}.vdif").write_bytes(b"".join(frames))
    saved, message = play(name, TMP / f"{name}.vdif", **parameters)
    if saved is None:
        print(message)
        faults.append(f"{name}.vdif is refused" + ("" if "leave_out" in message else ", with no remedy"))
        continue
    count = 600 if name == "short" else 2500
    # Without its first frame, a file may start one frame later.
    found = max(
        int(np.all(saved[: count - 1] == want[skip : count - 1 + skip], axis=1).sum()) for skip in (0, 1)
    )
    if found < count - 2:
        faults.append(f"{name}.vdif has {found} of {count} frames in place")
finish(not faults, "; ".join(faults) or "all four files play")
