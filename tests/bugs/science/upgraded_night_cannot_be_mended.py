"""`observe --submit --mend` refuses a night that df82f81 began, even with the same options. Right: it is mended, also with
a new tap, which saves from then on and changes no other sink."""

from _upgraded import *

TAP = json.dumps({"taps": [{"name": "tapped", "from": "assembler.powers"}]})

with upgraded_night(os.environ["OLD"]) as here:
    for options in [], ["--own-stages", TAP]:
        mend = kahn(*SUBMIT, *options, "--mend", cwd=here, check=False)
        if mend.returncode:
            verdict(mend.stderr.strip().replace("\n", " "), "")
    differing = differing_sinks(here)
    verdict(
        (differing != ["tapped_0"] and f"it differs from the plain night in {differing}")
        or (not saved("night", "tapped_0", here) and "the tap has saved nothing"),
        "it is mended",
    )
