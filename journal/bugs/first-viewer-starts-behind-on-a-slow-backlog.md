# An edge's first viewer starts behind if the backlog takes over 1 s (open)

**Found by** the developer who fixed [first viewers](first-viewer-of-an-edge-starts-on-a-backlog.md).

**How it shows.** Ten groups of 250 ms reach an edge 130 ms apart. Its first viewer starts on the eighth. A long budget or a narrow link between relays makes that likelier.
It skips nothing, and no group is over its budget.

**Cause.** A new track is sent its whole budget, oldest first, and a joiner waits only 1 s for the end of that.

**Test.** `TestATracksFirstViewerStartsAtTheEndOfASlowBacklog` in `internal/session/send`, expected to fail.

**Tried, and failed.** One drill each, with a 2 Mbit/s channel of 250 ms groups that is watched elsewhere. Viewers join at two edges behind links of 2.5 and 4 copies, and another moves to an edge that lacks the track.

| Change | Slowest join | Latest group | The mover |
|---|---|---|---|
| None | 1.0 s | 1.44 s | skips nothing |
| Wait for 2 s | 1.56 s, over the target of 1 s | 1.47 s | skips nothing |
| Send a new track only its newest whole group, and those after | 0.16 s | 0.02 s | **skips a group** |

No wait can do: on a link of *r* copies, a backlog of *b* seconds ends after *b* / (*r* − 1).
The last change could be kept to tracks whose first holder is a joiner. But a mover that comes just after would meet the same track as in that drill, since a track's groups only rise. That trades a late start for a skip.

**What would fix it.** The newest group first, and the earlier ones afterwards. The splicer and its sinks would have to take groups below those delivered, which was not built.

**Narrowed since.** Where the link reports a backlog, which is under 2.5 copies, a track with no mover forgoes all but the newest whole group.
