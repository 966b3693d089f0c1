# The etcd of `kahn cluster` had an open peer port

- **Found by:** A tester (a model).
- **How it showed:** The port was on loopback, and answered `/members` with no password.
- **Cause:** etcd's password covers only its clients, and an empty `--listen-peer-urls` means port 2380.
- **Fix:** Peers get a Unix socket in etcd's own folder, which only its owner may enter. The socket's name is deleted once etcd is up. The peer URL that etcd advertises is as before, so its ids are too.
- **Test:** `guards/clusters_etcd_has_an_open_peer_port`, on a folder that 36bdd967 made.
- **Cost:** The folder must be on a file system that takes sockets.
