"""An antenna sends its frames ten at a time, every 0.1 s. For 1.3 s its link is congested, and passes only the first half of every second burst.
Those frames come just when they always do, and every timestamp is right. Right: only frames that never came are gaps.
In the control the same frames are lost, but the antenna sends evenly."""

from _files import CONTROL, capture, compare, finish, spans

came = {index for index in range(200, 320) if index % 20 < 5}
lost = set(range(190, 320)) - came
saved, want = capture("night", 5, {}, burst=1 if CONTROL else 10, lost=lost)
gaps, wrong = compare(saved, want)
dropped = sorted(set(gaps) - lost)
finish(
    not dropped and not wrong,
    f"{len(dropped)} frames that came in time are gaps: {spans(dropped)}; frames with another time's samples: {spans(wrong)}",
)
