"""`observe --submit --mend` refuses a night that df82f81 began, even with the same options. Right: it is mended."""

from _upgraded import *

with upgraded_night(os.environ["OLD"]) as here:
    mend = kahn(*SUBMIT, "--mend", cwd=here, check=False)
    verdict(mend.returncode and mend.stderr.strip().replace("\n", " "), "it is mended")
