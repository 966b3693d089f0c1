"""A VDIF frame is cut short, and the recorder's fill pattern (0x11223344) follows in place of its rest and of nine more frames.
Right: all ten are zeros, or at least none of the pattern is played. In the control the pattern begins where that frame does."""

from _files import CONTROL, TMP, finish, frame, noise, play

PATTERN, want = bytes.fromhex("44332211"), noise(1500)
contents = bytearray(b"".join(frame(parts, index, 1000) for index, parts in enumerate(want)))
start, end = 700 * 832 + (0 if CONTROL else 64), 710 * 832
contents[start:end] = PATTERN * ((end - start) // 4)
(TMP / "filled.vdif").write_bytes(contents)
saved, message = play("filled", TMP / "filled.vdif")
if saved is None:
    finish(False, message)
played = int(((saved[:1500] != want) & (saved[:1500] != 0)).sum())
finish(
    played == 0,
    f"{played} bytes of the pattern are saved as samples; frame 700 ends in {saved[700, -4:].tolist()}",
)
