"""A live source's channel has `initial` tokens, which have been read. A mend puts a stage before that channel, as docs/changes.md
allows. The job then finishes with input left over. Right: what nothing has read is kept. The control has the stage from the start."""

from _leads_store import Site, numbers, until, verdict

INITIAL, TAKEN, FED, STEP = 200, 150, 400, 10


def network(site, has_stage):
    processes = {"in": {"kind": "live"}, "first": {"kind": "slice", "take": INITIAL + TAKEN}}
    processes |= {"out": {"kind": "sink"}}
    delay = {"initial": [7] * INITIAL, "capacity": 8}
    channels = [("in>first", delay)]
    if has_stage:
        processes |= {"stage": {"kind": "add", "amount": 0}}
        channels = [("in>stage", {"capacity": 8}), ("stage>first", delay)]
    return site.network(processes, [*channels, "first>out"])


def freed_unread(is_mended):
    with Site() as site:

        def feed(start, stop):
            for at in range(start, stop, STEP):
                site.kahn(
                    "feed", "job", "in", "--keep-open", "--offset", 8 * at, input=numbers(at, at + STEP)
                )

        worker = site.worker()
        site.kahn("submit", network(site, not is_mended))
        feed(0, 20)
        until(lambda: site.saved() == 8 * (INITIAL + 20), "the first input is saved")
        if is_mended:
            site.kahn("submit", network(site, True), "--mend")
        site.kill(worker)
        feed(20, FED)
        site.worker()
        site.kahn("wait", "job")
        assert site.kahn("cat", "job", "out").stdout[8 * INITIAL :] == numbers(0, TAKEN)
        trimmed = lambda: site.status()["live_sources"]["in"]["trimmed"] // 8
        until(lambda: trimmed() >= TAKEN - STEP, "the used input is freed")
        print(f"mended: {is_mended}; {TAKEN} tokens were used, and {trimmed()} are freed")
        return trimmed() - TAKEN


assert freed_unread(False) <= STEP, "the control failed"
lost = freed_unread(True)
verdict([lost > STEP and f"{lost} tokens that nothing had read were deleted"], "the unread input is kept")
