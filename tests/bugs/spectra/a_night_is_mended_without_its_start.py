"""A night that was begun with no --start is mended by the same command, and gains a tap. Another --start is still refused."""

from _spectra import Board, Night

from _harness.verdicts import conclude
from _harness.waits import until

with Night() as night:
    night.write_array(Board, 2)
    night.start_workers(3)
    night.listen(Board())
    observe = "observe", "--array", "array.toml", "--name", "night", "--submit"
    night.call(*observe)
    until(lambda: night.saved("night", "beam_0"), 60, "the night saves")
    night.write_array(Board, 2, more='taps = [{ name = "sent", from = "unpacker_0.sent" }]')
    moved = night.call(*observe, "--mend", "--start", "2040-01-01T00:00:00Z", check=False)
    mend = night.call(*observe, "--mend", check=False)
    if not mend.returncode:
        until(lambda: night.saved("night", "sent_0"), 60, "the tap saves")
    conclude(mend.returncode or moved.returncode != 2, f"{mend.said}; {moved.said}", "the tap saves")
