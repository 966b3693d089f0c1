"""A VDIF file of 2 s states its rate, and has one flipped bit in the second of its first frame (32 s early), or of its last (16 s late).
Right: the lone damaged header is dropped, and the file plays for 2 s. In the control, the bit is flipped in a frame in the middle."""

from _files import CONTROL, TMP, finish, frame, noise, play

want, seen = noise(2000), {}
for name, place, bit in [("first", 0, 5), ("last", 1999, 4)]:
    frames = [bytearray(frame(parts, index, 1000)) for index, parts in enumerate(want)]
    frames[700 if CONTROL else place][0] ^= 1 << bit
    (TMP / f"{name}.vdif").write_bytes(b"".join(frames))
    saved, message = play(name, TMP / f"{name}.vdif")
    if saved is None:
        finish(False, message)
    seen[name] = len(saved) / 1000
# The last block is filled up with zeros.
finish(
    max(seen.values()) < 2.7,
    "; ".join(
        f"with the {name} header damaged it plays for {seconds:.1f} s" for name, seconds in seen.items()
    ),
)
