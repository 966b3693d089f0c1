"""Three workers listen to three antennas. One is switched on a second into the night, and its first packet is stamped 8 frames ahead.
The true frame for that time comes 80 ms later. All clocks are right. Right: no saved frame holds another time's samples."""

from _files import CONTROL, finish, spans
from _workers import night

gaps, wrong, _ = night(4, {} if CONTROL else {100: 8}, first=100)
finish(
    not wrong and set(gaps) <= {100, 108},
    f"gaps: {spans(gaps)}; frames with another time's samples: {spans(wrong)}",
)
