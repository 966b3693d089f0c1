"""While a night runs, `kahn observe --submit` is given its name and an array file with another sender, and is refused with exit 2.
Right: a refused command changes nothing, so the night goes on saving its antennas' samples."""

import time

from _live import Cluster, comes_true, spans, verdict


def trial(old, new):
    with Cluster(3) as cluster:
        cluster.antennas(cluster.map({0: None, 1: None, 2: None}))
        time.sleep(2)
        start = int(time.time()) + 1
        cluster.submit("night", [0, 1, 2], start, 14)
        assert comes_true(lambda: cluster.saved_seconds("night") >= 2, 30)
        before, file = cluster.kahn("map", "--json").stdout, cluster.folder / "array.toml"
        file.write_text(file.read_text().replace(old, new, 1))
        refused = cluster.kahn("observe", "--array", file, "--name", "night", "--submit", check=False)
        print(refused.stderr.decode().strip())
        assert refused.returncode == 2
        is_changed = cluster.kahn("map", "--json").stdout != before
        cluster.reaches("night", "finished", 25)
        judged = [cluster.judge("night", station, start) for station in range(3)]
        story = f"the map is {'changed' if is_changed else 'as it was'}, and the night is {cluster.status('night')['state']}: "
        story += "; ".join(f"{count} frames, zeros at {spans(zeros)}" for count, zeros, _ in judged)
        print(f"{new}: {story}")
        is_whole = all(it == (1400, [], []) for it in judged)
        return None if is_whole and not is_changed else f"with {new}, {story}"


assert not trial("latitude = 0", "latitude = 1"), "the control, which is refused too, went wrong"
wrong = [trial('"127.0.0.1"', '"127.0.0.2"'), trial("sample_rate = 50000", "sample_rate = 100000")]
verdict(" | ".join(filter(None, wrong)), "the refused command changed nothing")
