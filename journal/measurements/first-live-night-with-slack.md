# A live night with slack and streams that resume

## The questions

[The last cluster](full-size-with-slack.md) ran only generators. One machine has no hosts that drop packets unevenly or withhold cores, so it cannot answer these, of 68b224c4:

1. Now that the store's storms have stopped, what holds a live night back? Do holders still change by the thousand, and which packets pass for a stepped clock?
2. What share of the array do such hosts carry?
3. Do relays make a storm of handshakes on machines that are really starved, and has the false "cannot reach" gone?

That needs the last shape, and 32 senders.
