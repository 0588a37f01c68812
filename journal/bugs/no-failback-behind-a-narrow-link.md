# A track never fails back behind a link with no room for two copies (open)

**Found by** reading the manual against the code, and shown in the simulator.

**How it shows.** Both sources are behind one link of 1.8 times the bitrate. The main source stalls for 5 s, and two minutes later viewers are still on the standby. Nothing is skipped.

**Cause.** A failback needs a trial, in which both copies cross the link. Trials are also rationed, so 800 tracks take about 50 s.

**Tried.** Moving with no trial once two have failed. The track still stayed on the standby, and that was not traced. The ration was left, since it keeps a mass failback from doubling the links' load.

**Test.** `TestATrackFailsBackBehindALinkWithNoRoomForTwoCopies` in `internal/check/sim`, marked as expected to fail.
