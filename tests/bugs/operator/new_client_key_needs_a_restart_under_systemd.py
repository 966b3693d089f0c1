"""A worker runs under deploy/systemd. The client's certificate is renewed with a new key, and etcd trusts only the new one, as it
would once the old one has expired. Right: the job goes on with no restart of the worker. The control renews it with the old key."""

from _operators import verdict
from _renewal import survives_a_new_key

verdict(
    not survives_a_new_key("client.pem") and "the worker keeps its old key, and does not reach etcd",
    "the job went on",
)
