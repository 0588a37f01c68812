# An edge's first viewer starts behind if the backlog takes over 1 s (open)

**Found by** the developer who fixed [first viewers](first-viewer-of-an-edge-starts-on-a-backlog.md).

**How it shows.** Ten groups of 250 ms reach an edge 130 ms apart. Its first viewer starts on the eighth. A long budget or a narrow link between relays makes that likelier.

**Cause.** A new track is sent its whole budget, oldest first, and a joiner waits only 1 s for the end of that.

**Test.** `TestATracksFirstViewerStartsAtTheEndOfASlowBacklog` in `internal/session/viewer`, expected to fail.

**Not tried.** A longer wait would only trade a late start for a slow one. The edge could ask for the newest group first when no holder needs the earlier ones, but HLS and movers that come just after would then lack them.
