# `init --etcd` recorded an address of another etcd

Found by an independent tester (a model).

**How it showed.** With one wrong address among three, a third of all commands failed from then on.

**Cause.** `init` asked one address, and a wrong etcd's answer was taken for a final one.

**Fix.** `init` asks them all before it saves anything, and those that answer must be one etcd. A member that lacks the log is passed over, unless all do.

**Test.** `tests/bugs/operator/init_accepts_address_of_another_etcd.py`.

**Cost and limits.** `init` waits up to 5 s for a silent address.
