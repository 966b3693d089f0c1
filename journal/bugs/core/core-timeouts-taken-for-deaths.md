# Connections that timed out were taken for workers' deaths

- **Found by:** The simulator, in about one seed of 25,000.
- **How it showed:** A leader that was cut off said that three runs had lost a worker, named a process as the suspect, and delayed the job.
- **Cause:** While most workers are silent, the leader waits 9 s for them, but their connections time out after 5 s. Any closed connection counted as a death. In a one-way cut they were not even silent.
- **Fix:** The node is told how a connection ended. One that timed out counts as silence, so it blames no process, and the old run's sinks are expected to live on.
- **Test:** The drill `a_leader_that_is_cut_off_takes_its_broken_connections_for_no_deaths`.
