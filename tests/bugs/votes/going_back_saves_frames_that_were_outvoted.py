"""A store is backed up, and five antennas are mapped to three other workers. One clock steps, and a listener gets a new disk. It
believes that clock for a moment and is outvoted, so a night saves a gap. The store goes back, and a job asks for the same seconds.

docs/promises.md: a stepped clock "gives a gap", and "a later job reads the same bytes". Right: no frame is saved at a wrong time.
With --control the workers restart, but the store does not go back. With --same the antennas keep their listeners."""

from antennas._nights import *

STATIONS, STEPPED, SECONDS = range(5), 4, 7
LISTENERS = [0, 1, 2] if "--same" in sys.argv else [3, 4, 5]

with Cluster(6) as cluster:
    cluster.start_all()
    cluster.map({station: [0, 1, 2] for station in STATIONS})
    antennas = cluster.send({station: cluster.ports for station in STATIONS}, origin := int(time.time()))
    cluster.submit("monday", STATIONS, int(time.time()) + 2, 1)
    require(cluster.finishes("monday", 30), "the first night did not finish")
    cluster.kill(*range(6))
    cluster.execute("cp", "-a", cluster.store, "backup")
    cluster.start_all()

    cluster.map({station: LISTENERS for station in STATIONS})
    start = int(time.time()) + 3
    antennas.error = lambda station, second: 0.2 * (station == STEPPED and origin + second >= start + 1)
    cluster.submit("tuesday", STATIONS, start, SECONDS)
    sleep_until(start + 2)
    cluster.kill(LISTENERS[2])
    cluster.wipe(LISTENERS[2])
    cluster.start(LISTENERS[2])
    require(cluster.finishes("tuesday", 30), "the second night did not finish")
    require(not cluster.judge("tuesday", STEPPED, start)[1], "the new disk was not outvoted")

    cluster.kill(*range(6))
    if not IS_CONTROL:
        shutil.rmtree(cluster.store)
        cluster.execute("cp", "-a", "backup", cluster.store)
        cluster.kahn("init", "--restored", "--take-over")
    cluster.start_all()
    comes_true(
        lambda: cluster.kahn("dump", "now", "--from", -1, "--seconds", 1, check=False).returncode == 0, 30
    )
    cluster.submit("again", STATIONS, start, SECONDS)
    require(cluster.finishes("again", 40), "the job did not finish")
    _, wrong = cluster.judge("again", STEPPED, start)
    verdict(
        wrong and f"frames are saved at a wrong time: {spans(wrong)}", "no frame is saved at a wrong time"
    )
