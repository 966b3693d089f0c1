"""A VDIF file of 1.9 s states no rate, and is given the right one. The recorder has lost 30 ms around the turn of the second, or has marked
them invalid. Right: the file plays, with those frames as zeros."""

from _files import CONTROL, TMP, compare, finish, frame, noise, play

want, lost = noise(1900), range(480, 510) if CONTROL else range(980, 1010)
files = {
    "lost": [
        frame(parts, index, 1000, states_rate=False) for index, parts in enumerate(want) if index not in lost
    ],
    "invalid": [
        frame(parts, index, 1000, states_rate=False, invalid=index in lost)
        for index, parts in enumerate(want)
    ],
}
faults = []
for name, frames in files.items():
    (TMP / f"{name}.vdif").write_bytes(b"".join(frames))
    saved, message = play(name, TMP / f"{name}.vdif", sample_rate=400_000)
    if saved is None:
        faults.append(message.split("cannot read ")[-1])
    elif compare(saved, want) != (list(lost), []):
        faults.append(f"{name}.vdif played other frames")
finish(not faults, "; ".join(faults) or "both files play, with 30 frames of zeros")
