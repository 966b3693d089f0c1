# Freeing output

One object holds all the sinks of a worker, or of fifty, since calls cost the store more than bytes. So freeing one sink's bytes frees no object.

| want | choice | why not the other |
| --- | --- | --- |
| a sink that keeps its end | objects of its own, listed in the log until they are deleted | rewriting shared objects would copy the output that is kept, again and again |
| a night that is moved out as it runs | the client frees all sinks at once, and deletes objects that hold nothing else | the leader has no reader for old chapters, and doesn't know when a file is synced |

A gathered object is the trap: its workers commit their parts apart, so one that looks all freed may have a part still on its way to the log. Those are in the two folders that may
hold strays, so objects there wait for the next export.

`tail` is a kind of its own, and not a parameter of `sink`, so that `Sink {}` in users' programs still compiles, and no typing error frees anything.
