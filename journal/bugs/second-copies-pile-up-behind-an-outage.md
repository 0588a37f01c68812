# Second copies pile up behind an outage, and a narrow link goes dark

**Found by** a sweep of the simulator with `-narrow`.

**How it showed.** The only link carried 1.1 to 1.7 times the channel. After a pause or a cut of 1 to 2 s, or a source's reconnect, viewers were `unavailable`. Tracks of one to four frames a group lost groups with no fault at all.

**Cause.** There were four.

- While the link was quiet or the source away, the edge asked route after route. All of them answered at once when it came back, and the sockets held 500 ms of each.
- A route whose link had closed was asked again from the group with which it first began, so groups that viewers had had were sent first.
- Frames that are far apart never wait for each other, so such a track showed no backlog, and every late frame started a hedge across the same link.
- That hedge was asked for while the frame was still crossing.

**Fix.** A route is not asked while it could bring nothing sooner than the active one (`waitsWith` in `splice/crowd.go`). A broken route's request moves on to the next group (`wouldBringOld`).
A sparse frame's own time on the line counts as a backlog (`noteLineTime` in `feed/backlog.go`).

**Test.** `TestSecondCopiesDoNotPileUpOnANarrowLink` in `internal/check/sim`.

**Cost.** If the active source dies while a link that it shares with the standby is quiet, the standby is asked up to 350 ms after the link is heard again, and not before.
