# Listeners that start before their network wait for the store

**Found by** a tester (a model).

**How it showed.** Three workers with `--listen 0.0.0.0:PORT` started while their interface had no address and etcd was down, as after a power cut from which the switch returns late.
The address came 3 s later, and etcd 8 s after that. They took no packet until etcd was back, and logged nothing about it. With the address there from the start, they listened within a second.

**Promise.** "A listener starts while the store is down: it listens by the last map that its disk has seen" (`docs/live.md`).

**Cause.** Read. `open_store` calls `listen_early` once, half a second after the start. With no interface up, the advertised address is loopback's, which the memo does not name.
By reading, a stated address fails to bind, and is not tried again either. The unit's `network-online.target` narrows this, but has a timeout.

**Fix.** It tries every half second, until that works or the store opens.

**Cost.** None.

**Test.** `ledgers/listeners_that_start_before_their_network_wait_for_the_store`.
