# Kept tokens and attachment

## The problem

A restart of the whole live array put beams 5.4 s behind for 31 s. To replace one seat alone, its writers must send again what its
floor has not passed, and its readers must be able to tell whether it writes the same tokens again. Neither may hold a job up,
take memory from its queues, or cost an unpaced job anything.

The options that lost here were reasoned about and not built, so they have no commit.

## What is kept

| option | why or why not |
| --- | --- |
| leave sent tokens in the writer's queue | Every rule about capacity and waits would have to discount them, and they would be kept unpacked |
| put them back in the queue for a new reader | The queue would pass its share, with no memory behind that |
| **keep each message, and send from there** | Long tokens are shared with the message, packed or not. Short ones are copied once |

A token that is sent again is unpacked and packed again. That costs little, since it happens only to the channels of one seat, and
there is then one way to send, whatever the credit and wherever the new reader is.

## Whose tokens are dropped

The plan was to drop the oldest, within the part of the budget that floors share. Both halves of that can lock up:

- Tokens are released only when floors rise, and floors need memory to rise. So kept tokens leave half as much as they take.
- Floors on a loop rise by owing their light channels' tokens. So only channels that keep more than the mean lose any.

## Closing

The plan was for `Close` to wait for the reader's floor, since a model lost input without that. But meanwhile the writer must either
wait, which holds up its other readers, whose progress that floor may need; or run on unchecked, further than a user's code ever went.

What lost input was that `Close` also released everything. **So it acts at once, as before, and releases nothing.** A new life of the reader
needs no token that the old one had not had, and all those are kept. Three rules follow:

- A snapshot from after a close is no floor until the reader's floor has closed too.
- A new life of the writer writes again all that the closed reader had, with any ending, before it closes.
- A reader that ended only for lack of readers may get further in its next life. After the kept tokens it is told that the writer is stuck.

## Checksums

Checkpoints had two sums for each channel, which added up to that of the tokens by which the reader was ahead. A running sum at the
reader, and the negated one at the writer, have that same property. So the stored format is unchanged, and older checkpoints are still checked.

Two ends with nothing to compare must agree on a sum. The first guess was that the writer takes the reader's, as it did. But then a
writer's first floor has no sum, and that floor lasts longest, since writers' floors trail their readers'. So the writer's stands, and the reader is told the difference.

A writer hashes each token as it leaves, or uses the sum that packing made. A reader hashes it as it is read. A packed token is thus hashed twice
at its reader, since unpacking is checked too, and twice at its writer if a snapshot finds it still queued. To avoid that, each queue would need a list of sums beside it.

## Releases

`Attach` releases nothing by itself, so a life that starts from a floor which no keeper has loses no token. A release waits for
another message that goes the same way, for as long as its channel's messages may wait, which needs no timer of its own.

## Lives on messages

The plan had each message name both lives, and a later life be news of it. But a worker never has two lives in one run, so the receiver's
is known. And a message cannot say where to answer. So only the leader tells of a life, once it is ready, and its early messages wait for that.

## What random histories found

`shard/tests/lives` gives real shards up to eight new lives from their floors, while half of the old lives run on. The first rules failed in three ways:

| histories | what happened | the rule now |
| --- | --- | --- |
| 61 of 400 | A closed reader attached behind its writer's floor, which looked like dropped tokens | One that has released everything attaches only to a writer that is behind |
| 6 of 20,000 | A deadlock never broke, since growth was sized for the writer's queue, and the next kept token was larger | What is to be sent again counts towards a growth |
| 1 of 40,000 | A reader closed before it had heard of its writer's life, which then waited for ever | A closed end tells every new life, even before the start |

The first answer to the first of those was that such a reader only closes. A new life of its writer was then closed at once, wherever it stood. One seed in 30,000 showed it, as live input that was freed
"too far". No sample was lost, since the reader had taken them all. But the log had the source at 102 tokens of 112, so a `stop` or a `set` could have fallen before what that reader had read.

## Limits

A reader that a floor restores as over [still has its sum](../bugs/recovery/recovery-ended-reader-had-no-checksum.md). One that had ended before the run began has none, and in a job with users' code no writer is behind it.

A durable checkpoint never counts on kept tokens. One that would have to, because a new reader has no room for them yet, is abandoned.
