"""What was seen for or against a promise, and the verdict on it."""

from collections.abc import Iterator
from typing import NamedTuple


class Evidence(NamedTuple):
    holds: bool
    what: str
    # Where the promise is a bound: what was measured against it.
    measured: float | None = None


Findings = Iterator[Evidence]


def at_most(measured: float, limit: float, what: str) -> Evidence:
    return Evidence(measured <= limit, f"{what}: {measured:.2f}, limit {limit:g}", measured)


def print_verdict(promise: str, findings: Findings) -> bool:
    """Returns whether nothing spoke against the promise."""
    evidence = list(findings)
    broken = [each.what for each in evidence if not each.holds]
    measured = [each.measured for each in evidence if each.measured is not None]
    verdict = "BROKEN" if broken else "held" if evidence else "untested"
    worst = f", worst {max(measured):.2f}" if measured else ""
    print(f"{verdict:9}{promise}: {len(broken)} of {len(evidence)} against{worst}")
    for what in broken[:8]:
        print(f"           {what}")
    return not broken
