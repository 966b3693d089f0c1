# The systemd units could not use TLS without a client certificate

**Found by** an independent tester (a model).

**How it showed.** With only `KAHN_ETCD_CA`, the worker exited 2.

**Cause.** Both units always set `KAHN_ETCD_KEY`.

**Fix.** They set it only beside `KAHN_ETCD_CERT`.

**Test.** `operator/units_cannot_use_etcd_without_a_client_certificate`.
