# A track never fails back behind a link with no room for two copies

**Found by** reading the manual against the code, and shown in the simulator.

**How it shows.** Both sources are behind one link of 1.8 times the bitrate. The main source stalls for 5 s, and two minutes later viewers are still on the standby. Nothing is skipped.

**Cause.** A failback needs a trial, in which both copies cross the link. Trials are also rationed, so 800 tracks take about 50 s.

**Tried.** Moving with no trial once two have failed. The track still stayed on the standby, and that was not traced. The ration was left, since it keeps a mass failback from doubling the links' load.

**Fix.** Most such trials never counted as failed: the route's reports waited behind its own frames, which restarted its hold. The splicer now counts trials whose frames fall behind at a link that both routes cross (`splice/cramped.go`).
After two, and the hold, it moves at a boundary with no trial, as a take does. A route gets one such chance, since a link of its own may be narrower still.

**Tests.** `TestATrackFailsBackBehindALinkWithNoRoomForTwoCopies` and `TestAMoveWithoutATrialSkipsNothing` in `internal/check/sim`.

**Cost.** Such a failback takes up to 90 s. If the route then proves too slow, viewers get one late group.
