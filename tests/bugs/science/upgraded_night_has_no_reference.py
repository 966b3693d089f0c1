"""`observe --reference --changes` fails on the status of a night that df82f81 began. Right: it runs."""

from _upgraded import *

with upgraded_night(os.environ["OLD"]) as here:
    kahn("wait", "night", cwd=here)
    (here / "status.json").write_text(json.dumps(status("night", here)))
    reference = kahn(*NIGHT, "--reference", "right", "--changes", "status.json", cwd=here, check=False)
    verdict(reference.returncode and reference.stderr.strip().replace("\n", " "), "it has a reference")
