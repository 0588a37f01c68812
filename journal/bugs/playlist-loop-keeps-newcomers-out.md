# A client keeps newcomers out by reloading a playlist

**Found by** an independent test of recent fixes to HLS and admission.

**How it showed.** At an edge with `egress: 60Mbit/s` that carried 25, a client fetched a playlist in a loop, on one connection. The headroom fell from 0.57 to 0.04. A new HLS player got 503, and a new library viewer did not play. Current viewers played on.

**Cause.** Every answer counted as load that must be kept room for, though such a loop takes only what is left.

**Fix.** For each segment, a playlist counts at most eight times for each fetch of its most fetched segment (`window.reload`). The index does not count, since a whole player is booked for it. No answer is refused or delayed.
In one run of the tester's script on each build, side by side, the headroom ended at 0.02 before and 0.52 after. Both newcomers then played, and the others lost nothing.

**Tests.** `TestAPlaylistThatIsFetchedInALoopTakesLittleRoom` and `TestTheReloadsOfACrowdOnOneConnectionAllCount`, in `internal/session/hls`.

**Cost.** Paused players who far outnumber the playing ones load the port unseen, with a playlist each for every segment. A client that [loops over segments too](one-hls-client-takes-all-the-room.md) is counted as before.
