# Low latency in the relay

## The problem

A prototype player showed 2 s groups 0.4 s after capture, on an idle relay. On a busy one, four things stood in its way:

- Early frames gathered for up to 200 ms, of a buffer of 300.
- They waited behind whole groups for up to 800 ms.
- They were priced as groups that go ahead, though they cost about twice that.
- A joiner was first sent the last whole group, which it never shows.

And each frame for one such viewer walked the list of all the track's viewers.

## The design

A viewer states its buffer. Its frames gather for at most a quarter of that, and go before whole groups. Its seat is priced by the writes that this takes, and by what it is sent during a burst.
Its second copies go last: they are as large as anybody's, and the bridge hides their wait. Viewers are woken in circles, one for each time of gathering and one for whole groups.

## What it costs

Viewers a busy core, from 500 on TLS and one core of a busy machine, in four alternating runs of `bench/fanout`:

| Viewers | Before | After |
|---|---|---|
| Whole groups | 3,030, 2,649, 2,919, 2,836 | 2,469, 3,669, 3,539, 3,200 |
| Ahead | 2,985, 2,597, 2,898, 2,684 | 2,941, 3,100, 2,898, 2,777 |
| Ahead, and one in ten frame by frame | 2,395, 2,631, 2,105, 2,173 | 2,499, 2,631, 2,285, 2,083 |
| All with a buffer of 300 ms | | 1,801, 2,083, 1,960, 2,030 |

So such a viewer costs 1.5 times as much, which is its price too, and 1.6 times on WebTransport. Packets on loopback varied twofold from run to run on either build.
In the calmest pair a viewer of whole groups got 1,570 in 6 s on both, one of groups ahead 1,656 and 1,654, and one with a buffer 1,661. In virtual time the others' writes are the same with it as without.

## Second copies

120 Go viewers of a 3 Mbit/s ladder, on real processes, with the edge paced by `egress`. The source is stopped 1.7 s into a group. One to three runs each:

| Second copies of viewers with a buffer | Such viewers; share of the port | The others' longest gap, and skips | The last such viewer |
|---|---|---|---|
| | None of the 120; 72% | 2.8 s, 0 | |
| In their slots, with every later write first | 40; 39% | 2.6 s, 0 | 0.8 s late |
| | 60; 72% | 4.2 s, **26** | 1.6 s late |
| Last, and skipped once they have waited for a buffer | 40; 39% | 2.3 s, 0 | Skips |
| | 60; 72% | 2.1 s, 0 | Skips |
| **Last** | 40; 39% | 2.2-2.3 s, 0 | 1.3-1.4 s late |
| | 60; 72% | 2.1 s, 0 | Skips, as do 7 to 14 of the 60 |

A copy reaches the edge a few frames at a time, so at first it passed for live frames. Skipping sooner would end a still sooner where there is no bridge, but loses groups on a port that has room for them.
Keeping everybody's place would take a price of 1.8 times the bitrate, by calculation.

## The bridge

| Option | Outcome |
|---|---|
| The relay serves whichever source ranks second | Not built. A second relay can't know which source the viewer's own relay is on: costs, holds and stalls differ between edges. And the ranks change in the very failover that the bridge must hide. |
| The viewer names the standby, as in a preview | Not built. It is unavailable while the standby is down, and a crowd's libraries would then search the site for it. |
| The viewer names the source to avoid, which ranks last | Chosen. It needs no state and no change to the splicer, and means the same at every relay. |

The line-up must list that source, or a viewer could have the relay splice a track for every name that it invents.
Unlike a preview's, a bridge's feed doesn't give way on links, since the second copy would then starve it.
A bridge that nobody was watching may take its first group from the avoided source, if that copy is whole first.

In those runs at 39%, with faults 0.3 and 1.7 s into a group, every picture came from one track or the other within 28 ms of the earliest, through a source's kill or stall and a transit relay's stall. At 72% it was 89 ms.
With the viewer's own relay stopped it was 11 to 16 ms through a second relay. No delay was added between relays.
A viewer that dropped its old bridge as soon as its source changed had holes of 230 to 430 ms after a stall. Keeping it for 3 s more removed them.
