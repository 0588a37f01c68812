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
Its second copies keep their old place, behind a burst: they are as large as anybody's, and the bridge hides their wait. Viewers are woken in circles, one for each time of gathering and one for whole groups.

## The bridge

| Option | Outcome |
|---|---|
| The relay serves whichever source ranks second | Not built. A second relay can't know which source the viewer's own relay is on: costs, holds and stalls differ between edges. And the ranks change in the very failover that the bridge must hide. |
| The viewer names the standby, as in a preview | Not built. It is unavailable while the standby is down, and a crowd's libraries would then search the site for it. |
| The viewer names the source to avoid, which ranks last | Chosen. It needs no state and no change to the splicer, and means the same at every relay. |

The line-up must list that source, or a viewer could have the relay splice a track for every name that it invents.
Unlike a preview's, a bridge's feed doesn't give way on links, since the second copy would then starve it.
A bridge that nobody was watching may take its first group from the avoided source, if that copy is whole first.
