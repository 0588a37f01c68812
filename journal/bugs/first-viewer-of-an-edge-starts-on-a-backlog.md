# An edge's first viewer starts up to a whole budget behind the newest group

**Found by** a tester of the core and a tester of the libraries, with no fault.

**How it showed.** A channel of 0.5 s groups was watched at one relay. A viewer who joined at another began 4 or 5 groups back, and with a budget of 20 s up to 20 s back. A player that starts on its first group stays that far behind.

**Cause.** A new track is sent all that is within its budget, oldest first, as HLS and movers need. A joiner was placed at the newest group that had come so far, or in the open one.

**Fix.** The splicer marks a group as overtaken if its source is known to have finished a later one. A joiner of a steady track that names no start is not placed on such a group, nor in a first open group that is two periods old.
It waits for at most 1 s, and only while groups come within 500 ms of each other.

**Test.** `TestATracksFirstViewerStartsAtTheEndOfItsBacklog` in `internal/session/send`, and `TestOnlyTheGroupsOfABacklogAreOvertaken` in `internal/core`.

**Cost.** An edge's first viewer waits for the backlog to cross the mesh. If that takes over 1 s, it [starts on the newest group that has come by then](first-viewer-starts-behind-on-a-slow-backlog.md).
