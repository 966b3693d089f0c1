# A small sink is read from the log

## The problem

After twelve hours of a tiny array, `cat` of 412 kB of verdicts took 31 s. A worker saves every 20 ms, and the verdicts grow by a
byte for each block, so nearly every object has two or three bytes of them. A short run of the same shape on d23b0ef
(`observe --antennas 3 --channels 64 --sample-rate 625000 --seed 7 --workers 2`, on etcd and MinIO) showed where the time goes:
15,097 bytes took 4,918 GETs and 2.8, 3.4 and 4.7 s. MinIO used 3.9 to 5.2 core-seconds, and the client 1.0 to 1.5.
`gains`, four times as long, took 48 GETs and 0.08 s, chapters included. So the chapters are cheap, and the calls are not.

## Options

- More reads at once. Not built: the server's CPU is the limit, at 0.9 ms for each call.
- The leader gathers short segments as it closes a chapter. Not built: it would make every one of those calls during the night,
  whether anybody reads the sink or not.
- Workers hold a small sink's bytes for longer. Not built: output must be on its way within a second, which still leaves 43,000 calls.
- **Workers send the shortest segments' bytes with their news, and the log keeps them.** Chosen. A line of the log already spends
  150 bytes on saying where those three are.

My first thought was to copy every segment under some length. A thousand small sinks would then double the log. So each save has
room for 64 bytes, shortest first, and a copy counts as four more than its length. Tails get none, since their bytes should go as they age.

The object still holds everything. So freeing, adoption and logs without copies need no change, and a copy that fails its
segment's checksum counts as none. The price is that copies outlive `export --free`, until `rm`, and that etcd holds a little output.

## Results

The same 3,733 bytes of verdicts, equal in both, by turns, on four cores at a load near 200. The old build is a release, the new one is not.

| | GETs | seconds | MinIO's core-seconds |
| --- | --- | --- | --- |
| d23b0ef | 2,188 | 2.07, 1.82, 2.02 | 2.0 |
| with copies | 6 | 0.32, 0.22, 0.38 | 0.01 to 0.02 |

Copies were 113 kB of 819 kB of chapters, or 24 bytes for each save. The new build read the old job's bytes rightly, with as many calls as before.

Twelve hours were not run again. They would take about 130 calls, as `gains` needs for its chapters, and that took 0.5 s.
A sink whose segments are over 60 bytes, or that loses the room to shorter ones, still costs a call for each segment.
