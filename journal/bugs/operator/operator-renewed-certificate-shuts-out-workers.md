# A renewed client certificate shut out workers under systemd

**Found by** an independent tester (a model).

**How it showed.** After a renewal with a new key, and a restart of etcd, the worker stayed up and never reached etcd again.

**Cause.** The unit gives a copy of the key, made as it starts, beside the live certificate. With a pair that did not match, none was presented.

**Fix.** The last pair that matched is presented, with a warning. That also covers the moment between the two files.

**Test.** `operator/renewed_client_certificate_shuts_out_workers_under_systemd`.

**Still open.** That test passes only since etcd goes on trusting the old certificate. Under the units, a new key still takes a restart before that expires
(`operator/new_client_key_needs_a_restart_under_systemd`, expected to fail). Exiting at a mismatch was not chosen: a restart between the two files exits 2, and stays down.
