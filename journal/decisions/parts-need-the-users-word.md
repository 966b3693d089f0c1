# A mend that deals a stream otherwise needs the user's word

**Problem.** A tester (a model) mended four counting parts into six. It was accepted, and 80 of 120 totals were wrong.

| option | result |
| --- | --- |
| Refuse if a router's number of outputs changes | Misses a router that is replaced, added or removed, and swapped parts. Refuses workers with no state |
| Ask about every state downstream | Asks about a total behind the `gather`, which still gets everything |
| Accept only `--afresh` | A state that is still right, such as a sink's position, would have to be lost |
| Compare each process's share: for each router that can pass it by, how many outputs do, and the first that does not. Accept `--afresh` or `--keep-state` | **Chosen.** The others were rejected on paper |

Any user's stage with several outputs may be a router. An output straight into a built-in sink is taken for a tap, so adding one needs no word. A router whose new part is only such a sink is therefore missed,
as is a new hash over the same parts.

A Python stage's saved state never equals its first one, even if it has no attributes. So its kind says when it is blank; otherwise every plain Python worker would need the word.
