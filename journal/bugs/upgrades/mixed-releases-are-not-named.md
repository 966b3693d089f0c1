# Mixed releases were not named

- **Found by:** A reviewer (a model).
- **How it showed:** Beside workers of another protocol, a job waited, a client said "unexpected end of file", and no log said why.
- **Cause:** A worker hung up on another protocol's greeting, and noted that only at the level `info`.
- **Fix:** It warns, and remembers the host for 30 s. A question that no release may change gives a worker's protocol and those hosts. `status` asks the leader, and so do a command that cannot reach it and a worker that dials it again.
  Released builds hang up on that question after the handshake, which tells them from a worker that is down.
- **Rejected on paper:** The protocol in the leader's record of the log. It would name an old leader, but no old worker that a new one refuses.
- **Cost:** One more connection for each `status` of a job that has not stopped. A client of another release is listed for 30 s after it has gone.
- **Test:** `upgrades/mixed_releases_are_not_named`.
