# What the manual keeps

**Problem.** The manual had 58,800 words at d23b0ef, and the aim was 30,000, with no limit, format, reason or upgrade step lost. Earlier rewrites left 42,500. Counts are by `wc -w docs/*.md`, in which about 4,200 "words" are the marks of tables and lists.

**Chosen.** A page keeps what a user must do, will see, or needs in order to read an output. A threshold by which kahn decides something by itself lives in its module's documentation, and the page links there.
That leaves about 41,000 words, so the aim is **missed**.

| tried | words saved |
| --- | --- |
| removing what another page or a module already said, less the words that unpacked a dozen terse sentences | 200 |
| moving thresholds, and the inner layouts of stored objects, to their modules | 1,300 |

**Wrong guess.** Much was thought to be said twice. A reading of every page found little: most of what is left is a limit, a format or a step, said once.

**Not chosen.**

- Terser sentences. Earlier cuts had already made some unreadable, such as "if still less, delete", and those were lengthened again.
- Dropping the generated reference, of 4,400 words. It repeats `--help`, but pages link to it, and it cannot go stale.
- Moving the formats of sinks, tokens and products, or a mend's refusals, into the source. Their readers are astronomers and operators, who may have only the wheel.
- Moving whole pages out of `docs/`, which changes only the count.

**Tried by a model that had not written it.** From the docs alone it ran a night on `kahn cluster`, wrote a stage and found a decision. Its six stumbles in the text were things unsaid or hard to find, such as the names of a tap's stages. Those were added.

A much shorter manual needs a product with fewer rules, above all for restoring stores, mending and Python's states.
