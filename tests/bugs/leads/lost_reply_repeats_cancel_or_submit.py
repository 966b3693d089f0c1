"""A `cancel` or `submit` reaches etcd, but its client hears nothing for 12 s. Meanwhile somebody sees its effect, and gives the opposite command.
Right: that later command stands, or the first exits with an error. In the control the reply is only 3 s late."""

from concurrent.futures import ThreadPoolExecutor

from _leads_store import *


def trial(case, seconds):
    with Site() as site:
        armed, losing = threading.Event(), threading.Event()
        state = lambda: json.loads(
            site.kahn("status", "job", "--json", check=False).stdout or '{"state": "absent"}'
        )["state"]

        mends = lambda: [event["event"] for event in site.events()].count("mend") if case == "mend" else 0

        def lose():
            if state() == before if case != "mend" else not mends():
                return False
            losing.set()
            time.sleep(seconds)
            return seconds > 3

        word = {"cancel": b'"Cancel"', "resume": b'"Resubmit"', "submit": b'"Submit"', "mend": b'"Mend"'}[
            case
        ]
        proxy = Proxy(
            site.etcd(), lambda data: armed.is_set() and not losing.is_set() and word in data and lose
        )
        site.kahn("init", "--etcd", proxy.url)
        site.worker(), site.worker()
        line = lambda name, mul=1: site.network(
            {
                "src": {"kind": "count", "rate": 1000},
                "scale": {"kind": "map", "mul": mul},
                "out": {"kind": "sink"},
            },
            ["src>scale", "scale>out"],
            name,
        )
        site.kahn("submit", line("busy"))
        until(lambda: site.saved(job="busy"), "output")
        if case != "submit":
            site.kahn("submit", line("job"))
            until(site.saved, "output")
        if case == "resume":
            site.kahn("cancel", "job")
        before = state()
        armed.set()
        first = site.start(
            KAHN,
            *{"cancel": ["cancel", "job"], "mend": ["submit", line("job", 2), "--mend"]}.get(
                case, ["submit", line("job")]
            ),
        )
        assert losing.wait(20)
        for words in {
            "cancel": [["submit", line("job")]],
            "resume": [["cancel", "job"]],
            "submit": [["cancel", "job"], ["rm", "job"]],
            "mend": [["submit", line("job", 3), "--mend"]],
        }[case]:
            site.kahn(*words)
        code = first.wait(60)
        time.sleep(3)
        now = state()
        cause = site.status()["cause"] if now != "absent" else None
        print(
            f"{case}, no reply for {seconds} s: it exits {code} {first.log.read_text().strip().splitlines()[-1:]}; the job is {now} ({cause}); {mends()} mends",
            flush=True,
        )
        is_undone = mends() > 2 or now != {"resume": "cancelled", "submit": "absent"}.get(case, "running")
        return is_undone and code == 0 and f"a {case} was made again, and left the job {now}"


CASES = ["cancel", "resume", "submit", "mend"]
with ThreadPoolExecutor(4) as pool:
    assert not any(pool.map(lambda case: trial(case, 3), CASES)), "the control fails"
    verdict(list(pool.map(lambda case: trial(case, 12), CASES)), "each command was made once")
