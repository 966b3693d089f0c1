"""Three DADA parts are named TIME_OFFSET.NUMBER.dada, with the OBS_OFFSET in 16 digits, and NUMBER counts the files.
Right: all three play, or kahn says that the later ones do not. In the control every NUMBER is 000000."""

from _files import CONTROL, TMP, compare, finish, noise, play

SIZE, want, names = 400_000, noise(1500), []
for part in range(3):
    number = 0 if CONTROL else part
    keys = {
        "HEADER": "DADA",
        "HDR_VERSION": "1.0",
        "HDR_SIZE": 4096,
        "FILE_SIZE": SIZE,
        "FILE_NUMBER": number,
        "OBS_OFFSET": part * SIZE,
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
    names.append(f"2026-03-01-00:00:00_{part * SIZE:016}.{number:06}.dada")
    (TMP / names[-1]).write_bytes(header + want.tobytes()[part * SIZE :][:SIZE])
saved, message = play("parts", TMP / names[0])
if saved is None or names[1] in message:
    finish(not CONTROL and names[1] in message, message)
gaps, wrong = compare(saved, want)
finish(
    not gaps and not wrong, f"exit 0 and no warning; {100 - len(gaps) / 15:.0f}% of the recording is played"
)
