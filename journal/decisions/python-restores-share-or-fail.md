# A Python restore shares, or fails by name

**Problem.** In three places a save or a restore fell back on copies, after which a state and the stage's object no longer saw each other's changes.

The plan was to refuse every state that shares a part with one of the stage's objects. That refuses the 40 cases of `test_sharing.py` that are right today,
and the code that reads such states must stay anyway. So only the fallbacks went:

- A view of a read-only base is now shared. The base is unlocked for a moment.
- Under the same code, only the parts that the state holds must be alike, so a clock's time beside them is harmless.
- A mend that changes such an attribute fails the restore. Comparing loosely there could link the state to a neighbour with equal contents.
- A state with a table that [cannot share](../bugs/known/indexed-table-beside-its-column.md) and one of its columns fails the save. A second pickle, without the table, shows whether anything else leads to the column.

**Old functions.** A whole function of the user's that the code lacks is `Gone`, in an earlier release's state under other or unknown code.
Doing so in all states would refuse every mend of one that holds a library's closure, or what `exec` has made.
