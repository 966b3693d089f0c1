# A producer that dies in a pipe ends its stream for good

- **Found by:** It was a known issue. A tester (a model) showed it.
- **How it showed:** In `producer | kahn feed JOB SOURCE` the producer was killed. `feed` exited 0, the job finished with half the input, and the rest was refused.
- **Cause:** A pipe ends in the same way whether its writer has finished or died.
- **Fix, in part:** `feed` first looks in `/proc` for the pipe's writers. At the end of the input it asks the kernel how each has ended. If one has crashed or got SIGKILL, the stream stays open and `feed` exits 1.
- **Test:** `tools/producer_that_is_killed_later_ends_its_stream`.
- **Cost:** One pass over the open files of the processes that `feed` may see. A program that ended its stream by killing the producer with SIGKILL must now end it with a second `feed`.
- **Left as they were:** An exit code, since `grep` gives 1 for no lines, and SIGTERM, SIGINT and SIGHUP, with which `timeout` and users end a stream on purpose. Also another user's writer, or one behind `ssh`.
  Before Linux 6.15 the status is gone once the parent has taken it, so there it is a race.
- **Still open, with no fix:** A producer that is dead before `feed` has started (`known/producer_that_dies_in_a_pipe_ends_its_stream_for_good`). In one history it writes 4,003 bytes and exits 0. In the other it writes them and is killed.
  Its shell has taken the status in both, and `feed` finds the same bytes and no writer. The contract has it end the first stream, short last token and all.
