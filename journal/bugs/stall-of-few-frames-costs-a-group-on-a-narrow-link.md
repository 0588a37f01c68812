# A stall in a track of few frames costs a group on a narrow link

**Found by** a tester of the fixes for narrow links, on real processes. The long hiccup was found by a second one, in the simulator.

**How it shows.** A pair sends four frames in each group of 2 s, and the edge's only link carries 1.6 times the channel.

- Open: the active source stalls before a group's last frame. Viewers skip that group, and the next comes 3.5 s after the stall, where P2 allows 3 s.
- Fixed: it stalls there for 600 ms and goes on. In the simulator viewers skipped up to three groups.

**Cause.** On a link that it knows to be narrow, an edge asks for a second copy only once the active route has been silent for a further 345 ms (`competes` and `waitsWith` in `splice/crowd.go`), so 900 ms after the last frame here.
The standby's copy then needs 1.24 s of the link and misses the budget by under 100 ms. On real processes the group was lost in 11 of 12 runs.

After the hiccup the two copies share the link. The active route's last frame came in time, but a large frame ends its feed's turn, so the group's `End` waited behind a whole frame of the other copy.

**Fix.** A group's `End`, and the report before it, go in the turn of its last frame (`link/queue.go`, and the simulator's links).

**Tests.** `TestAGroupsEndGoesWithItsLastFrame` in `internal/session/link`. In `internal/check/sim`, `TestALongHiccupOfFewFramesCostsNoGroupOnANarrowLink` passes, and `TestAStallBeforeTheLastOfFewFramesCostsNoGroupOnANarrowLink` is marked as expected to fail.
`TestAShortHiccupOfFewFramesCostsNoGroupOnANarrowLink` guards against the attempts below. A simulated source sends its backlog at its next frame's time, so a hiccup of 100 ms there makes a frame 500 ms late.

**Tried.** Each of the first three saves the stall's group. The last two were measured on 240 stalls and hiccups, with 2 to 8 frames and 1.15 to 1.9 copies.

| Change | How it failed |
|---|---|
| No further wait if frames are over 200 ms apart | A short hiccup starts a second copy too, which cost up to 5 groups on this link and 10 or more on one of 1.15 copies. |
| Count silence from a frame's mark, not from its arrival | The same: all three of the guard's hiccups lost groups. |
| Ask at the last moment at which the other copy can still cross, going by the latest group's time on the link | 21 cases gained groups and 6 lost up to three each. In those the frame came just after the request, and both copies were late. The long hiccup then lost its next group. |
| With that, leave out a new request's first group if it can't cross in time | That mended five of the six, but seven stalls with two frames a group lost up to four. The request was withdrawn and made again, for no known reason, and the group after the hole was sent twice. |

The edge must first recover from a needless second copy without loss. Asking at the last moment would then be safe.

**Fixed since.** [A second copy is spare](../second-copies.md), so it is asked for as soon as the frame is overdue, and a hiccup costs nothing. A request made anew no longer fetches the group after a stale one twice. The marked test passes, and has lost its mark.
