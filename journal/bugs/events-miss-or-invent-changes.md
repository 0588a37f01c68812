# The events miss a quick restart and a second stall, and invent a recovery

**Found by** an independent test of the operator's tools.

**How it showed.** Six crashes of a source, each restarted at once, left one event or none, and a relay's quick restart left none. While a sound track was silent, the picture's stall left none. A stalled source that was restarted with no input was said to be "sending again". A relay that had been paused blamed its neighbour.

**Cause.** The history compared sets of names twice a second. It knew nothing of connections, processes or its own pauses, ignored a change within a trouble, and took any end of a stall for a recovery.

**Fix.** It compares each source's time of connection, and each relay's life. A trouble is told again when its text changes, and a stall ends only with a whole group. A late timer is told as the relay's own pause, and the next look waits 3 s for the links to return. Several restarts between two looks still show as one.

**Test.** `TestEventsSayWhatHappenedBetweenTwoLooks` in `internal/daemon/admin`.
