# Freeing output

One object holds all the sinks of a worker, or of fifty, since calls cost the store more than bytes. So freeing one sink's bytes frees no object.

| want | choice | why not the other |
| --- | --- | --- |
| a sink that keeps its end | objects of its own, listed in the log until they are deleted | rewriting shared objects would copy the output that is kept, again and again |
| a night that is moved out as it runs | the client frees all sinks at once, and deletes objects that hold nothing else | the leader has no reader for old chapters, and doesn't know when a file is synced |

A gathered object is the trap: its workers commit their parts apart, so one that looks all freed may have a part still on its way to the log.
So an object is deleted only on proof: the log names every byte of it, or its run is over. `Census` decides that, and `SavedObject::needed` is the one meaning of "needed".

At first the proof was a folder's name: only the folders of the last two checkpoints were taken to be open. That lost saved output twice, after a move and after a spare's takeover,
each time because a new path wrote to another folder. Starting a spare in the right folder would have left the same trap for the next. The count of bytes needs no knowledge of who writes where.
It costs some room: an object with a dead worker's part stays until its run ends.

`tail` is a kind of its own, and not a parameter of `sink`, so that `Sink {}` in users' programs still compiles, and no typing error frees anything.
