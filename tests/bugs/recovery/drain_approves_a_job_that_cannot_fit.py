"""`kahn drain` must exit 1 and change nothing if a job would not fit on the other workers. Each case drains workers that
a job needs, with no fault. Right: some drain is refused, and every job goes on. The control's job is like the first's, but
is balanced. Name cases as arguments to run only those."""

from subprocess import DEVNULL

from _moves import *


def drain(cluster, *workers):
    commands = [cluster.spawn(KAHN, "drain", worker, stdout=DEVNULL, stderr=DEVNULL) for worker in workers]
    return [command.wait(60) for command in commands]


def submit_backlog(cluster, *flags):
    processes, channels = delay_line("", 100, "a")
    cluster.submit(network("j", processes | {"out": {"kind": "sink"}}, [*channels, ("join", "out")]), *flags)
    until(lambda: cluster.saved("j"), "output")


def control(cluster, *flags):
    large = join(cluster, "512MiB")
    submit_backlog(cluster, "--workers", 1, *flags)
    join(cluster, "64MiB")
    time.sleep(2)
    return drain(cluster, large), "j"


def no_balancing(cluster):
    """The leader never measures the queues of such a job."""
    return control(cluster, "--no-balancing")


def one_after_another(cluster):
    """`for w in A B; do kahn drain $w; done`. The second comes before the moved job has been measured."""
    first = join(cluster, "512MiB")
    submit_backlog(cluster, "--workers", 1)
    second = join(cluster, "512MiB")
    time.sleep(2)
    codes = drain(cluster, first)
    join(cluster, "64MiB")
    return codes + drain(cluster, second), "j"


def two_jobs(cluster):
    """Either would fit on the worker that is left, but not both."""
    large = join(cluster, "400MiB")
    for job in "jk":
        cluster.submit(large_tokens(job, "a", 5), "--workers", 1)
        until(lambda job=job: cluster.saved(job), "output")
    join(cluster, "200MiB")
    time.sleep(2)
    return drain(cluster, large), "jk"


def two_at_once(cluster):
    """The job could do without either of them. The leader is held for a moment, so that both ask it together."""
    leader, *others = [join(cluster, "200MiB") for _ in range(3)]
    cluster.submit(large_tokens("j", "abc", 3))
    until(lambda: cluster.saved("j"), "output")
    cluster.spawn("sh", "-c", "kill -STOP $0; sleep 0.5; kill -CONT $0", cluster.workers[leader].pid)
    return drain(cluster, *others), "j"


def trial(case):
    with Cluster() as cluster:
        codes, jobs = case(cluster)
        time.sleep(3)
        is_well = all(goes_on(cluster, job, 8) for job in jobs)
        print(f"{case.__name__}: drain exits {codes}, and {'; '.join(state(cluster, job) for job in jobs)}")
        return is_well


assert trial(control), "the control fails too"
cases = [globals()[name] for name in sys.argv[1:]] or [no_balancing, one_after_another, two_jobs, two_at_once]
wrong = [case.__name__ for case in cases if not trial(case)]
verdict(wrong and f"a drain stopped a job in: {', '.join(wrong)}", "every job went on")
