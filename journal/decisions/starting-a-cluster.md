# Starting a cluster

**Problem.** A night took a page of commands, the systemd unit needed a key that its user could read, and a worker on an unfit machine said nothing
until it was killed or lost packets.

**Files, not generators.** `deploy/` holds a batch script and two units, which sites will edit. A command that printed them would have
needed a flag for every edit. Each is tested under the real program, as the first process of new namespaces: Slurm with three nodes on a
bridge, and systemd with an overlay on `/etc`. The systemd test runs the commands of the manual's page.

- The key comes by `LoadCredential`. Its path goes through `env` on the command line, because `EnvironmentFile` overrides `Environment`,
  and the same file must serve clients that read the key where it lies.
- The batch script keeps its workers when the job fails. Going straight to dawn would have recorded a stop, which cannot be taken back,
  for a night that more memory could have saved.
- `kahn cluster` gives etcd a password, since any user of the machine can reach loopback. Its servers are started through `kahn` itself,
  which asks for a signal at its parent's death and then becomes them. That needs no `unsafe`, and leaves nothing behind after a `kill -9`.

**Checks warn, and the worker goes on.** One that refused to start over a small buffer would cost a night more than the buffer does. The
exception is the default `--memory`, which was 2 GiB even in a container of 1 GiB; it now fits the control group.

Reading the log and calling other workers happens in a child process. The worker would otherwise wait for it, and hold a second ledger
under a cap that may be 64 MiB. It calls eight workers, since all calling all is a million connections at the largest size.

**The server of `--http`** is kept by a thread of its parent, which holds the socket, so a page only waits while it restarts. When `run` ends, the
server stays for 5 s if a page was open in the last five. Staying until Ctrl-C would hang scripts, and a server that outlived `run` would hold
its port against the next.
