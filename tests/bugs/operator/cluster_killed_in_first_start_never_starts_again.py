"""`kahn cluster` is killed in its first start, just as `etcdctl auth enable` has run, and is started again in the same folder.
Right: it comes up. The control is killed once it is up."""

from _operators import *


def words_of_children(process):
    for children in Path(f"/proc/{process.pid}/task").glob("*/children"):
        try:
            for child in children.read_text().split():
                yield Path(f"/proc/{child}/cmdline").read_bytes()
        except OSError:
            pass


def free_row(length=8):
    while True:
        first = free_port()
        try:
            for port in range(first, first + length):
                socket.create_server(("127.0.0.1", port)).close()
            if first < 64000:
                return first
        except (OSError, OverflowError):
            pass


def trial(is_early):
    with Site() as site:
        start = lambda: site.start(
            KAHN, "cluster", "rehearsal", "--port", port, "--workers", 1, "--threads", 1
        )
        has_settled = lambda cluster: "are up" in cluster.log.read_text() or cluster.poll() is not None
        port = free_row()
        cluster = start()
        if is_early and until(
            lambda: (
                has_settled(cluster) or any(b"auth\0enable" in words for words in words_of_children(cluster))
            ),
            60,
            "it starts",
            0.001,
        ):
            cluster.send_signal(signal.SIGSTOP)
            time.sleep(2)
        else:
            until(lambda: has_settled(cluster), 90, "it starts")
        site.kill(cluster)
        time.sleep(2)
        cluster = start()
        until(lambda: has_settled(cluster), 100, "it starts, or gives up")
        said = cluster.log.read_text().strip()
        print(
            f"killed early: {is_early}; the second start said: {said.splitlines()[0 if 'are up' in said else -1]}"
        )
        site.kill(cluster, how=signal.SIGINT)
        return "are up" in said


assert trial(False), "the control fails"
verdict(not trial(True) and "the cluster's folder can never be started again", "it came up again")
