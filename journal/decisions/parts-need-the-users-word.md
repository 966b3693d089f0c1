# A mend that deals a stream otherwise needs the user's word

**Problem.** A tester (a model) mended four counting parts into six. It was accepted, and 80 of 120 totals were wrong.

| option | result |
| --- | --- |
| Refuse if a router's number of outputs changes | Misses a router that is replaced, added or removed, and swapped parts. Refuses workers with no state |
| Ask about every state downstream | Asks about a total behind the `gather`, which still gets everything |
| Accept only `--afresh` | A state that is still right, such as a sink's position, would have to be lost |
| Compare each process's share: for each router that can pass it by, how many outputs do, and the first that does not. Accept `--afresh` or `--keep-state` | **Chosen.** The others were rejected on paper |

Any user's stage with several outputs may be a router. An output straight into a built-in sink is taken for a tap, so adding one needs no word.

**Shares were not enough.** A second tester (a model) kept the parts and moved the keys. With another hash, in the router or before a `switch`, all 6 totals were wrong; with a new output straight to a sink, 2 of the 4 left were. Each mend exited 0.

| also ask if | result |
| --- | --- |
| anything before a router has changed | **Chosen in the end.** It asks at the commonest mend, a fix to a parser, but a parser may compute the hash |
| a router with a row of ports has changed | A Python list's ports each have a name of their own, so the graph shows no row |
| a user's stage with several outputs of one type has changed, or a `switch`'s control stream has | Chosen at first. It [missed a hash in an earlier stage](../bugs/known/mend-of-an-earlier-hash.md) |

**Cost.** Any rebuild changes every Rust kind, so such a job then needs `--keep-state`. Users' stages that each pick their own keys from a `fork` cannot be told from stages that read everything.
So a mend that reaches two of them [asks too](../bugs/changes/changes-keys-moved-behind-a-fork.md).

A Python stage's saved state never equals its first one, even if it has no attributes. So its kind says when it is blank; otherwise every plain Python worker would need the word.
