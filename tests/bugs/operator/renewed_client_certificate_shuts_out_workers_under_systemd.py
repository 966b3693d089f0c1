"""A worker runs under deploy/systemd. The client's certificate is renewed with the command of docs/deployment.md, which makes a new key too
("renewing them needs no restart"). etcd trusts both, and is restarted, so the worker needs a new connection.
Right: the job goes on. The control renews the certificate with the old key."""

from _operators import verdict
from _renewal import survives_a_new_key

is_right = survives_a_new_key("earlier.pem client.pem")
verdict(
    not is_right and "the worker stays up with its old key, and never reaches etcd again", "the job went on"
)
