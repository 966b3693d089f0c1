# An IPv6 group was joined on the default interface

- **Found by:** An independent tester (a model).
- **How it showed:** With two interfaces, the whole night was a gap.
- **Cause:** Only IPv4 looked up the way to the senders.
- **Fix:** Both do.
- **Test:** `tests/bugs/live/ipv6_group_is_joined_on_another_interface.py`.
