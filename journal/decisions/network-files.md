# The network file

**The problem.** People write networks of five processes, and programs write one of 14,235. A job must also be recognized when
its file is run again, since resuming a different network from a checkpoint would save wrong bytes.

TOML and JSON with one schema were a requirement. The choices below date from ba63255 and 45d0538, and no other
format or way of templating was built.

| choice | why | price |
| --- | --- | --- |
| A network's identity is its canonical JSON: templates written out, and keys, processes and channels sorted | a job resumes from either syntax, in any order, and the ids in its checkpoints don't depend on the file | parameters are compared as written, so `1024` and `"1KiB"` make different networks. That errs towards refusing |
| Templates are ranges and whole-number arithmetic in braces | a file for 1,200 antennas takes a few lines, and its size is known before anything is written out | no conditions or tables. The observation, with its short last station, is built in Rust and printed as JSON |
| Parameters are checked against the kind's JSON Schema | a misspelt key is refused even if a user's kind didn't ask for that, and editors get the same schema | serde's aliases are refused too |
| A mistake's line is found by parsing again | a valid network carries no places around | only the first mistake is reported |

A syntax error also quotes its line with escapes, because the parser's message alone didn't reveal a no-break space (4be88cf).

## Measured

`kahn check` on a build just before 40f638b, on a busy 32-core EPYC. Times are of the processor, and the median of five.

| file | processes | channels | size | time | peak memory |
| --- | --- | --- | --- | --- | --- |
| the full observation, in JSON | 14,235 | 53,223 | 3.6 MB | 97 ms | 80 MB |
| the same in TOML | 14,235 | 53,223 | 3.3 MB | 196 ms | 127 MB |
| the manual's `stations`, from templates | 1,440 | 1,320 | 421 bytes | 13 ms | |

The manual's two examples were also saved again in 95 ways, such as with a byte-order mark, CRLF, no-break spaces, or numbers
as text. 43 gave the expected result, and 51 were refused with their cause. The other had `"tokens": null`, which counts as left
out and so never ends. That is kept, since programs write `null` for a parameter that they don't set, and the manual now says so.
