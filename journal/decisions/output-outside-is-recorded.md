# What a sink writes outside the store is recorded

Four known issues came from inferring it. The options that lost were reasoned out, not built.

| case | rule | what lost, and why |
| --- | --- | --- |
| a sink with no `start` keeps old rows | `sync` without `start` fails a fresh start, in the shard | Asking for `open` too, as before, misses a sink that opens its file as it fires |
| `cat` of a removed or a user's sink gives nothing | A mend records a removed sink's file. A worker reports a user's sink that has `sync`; once that has ended with nothing saved, `cat` exits 2 | Recording paths at submission misses older jobs. `Sink::consumed` is also set for a sink whose `open` only builds a table, and whose empty output is right |
| a new sink takes a removed one's path | always refused | Allowing it when the folder is seen empty: an unmounted mount point is just such a folder |
| a cut-off run writes after a mend has looked | The mend puts a fence file and then reads the label. A run notes its write and then looks for the fence | Putting a new label: where there was none, it claims a stranger's file, so zeros there are overwritten and `replace` is skipped. Where another job's is, it displaces that job |

**Cost.** One failed `open` for each token written. A client that cannot write the fence has the job replay before the mend, as one that cannot see the file does.

**A moved file** leaves its label behind, so the sink [remembers its paths](../bugs/known/hung-write-lands-in-a-moved-file.md).
