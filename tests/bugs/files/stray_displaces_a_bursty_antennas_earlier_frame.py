"""Three workers listen to three antennas, which send their frames ten at a time. In mid-night one bit of one frame's number is flipped, so
255 is stamped 254, just after the true 254 has come. All clocks are right. Right: no saved frame holds another time's samples."""

from _files import CONTROL, finish, spans
from _workers import night

gaps, wrong, _ = night(4, {} if CONTROL else {255: -1}, first=-200, burst=10)
finish(not wrong, f"gaps: {spans(gaps)}; frames with another time's samples: {spans(wrong)}")
