# A crash passes for a clean exit, and viewers are told `ended`

**Found by** a review of the core, before the fixes began.

**How it showed.** A stock source finished its commentary, and later died in the middle of a video group. When the standby then exited cleanly, viewers got `ended`.

**Cause.** The question had two judges. The session said "lost", and the core overruled it if any track had ended and none was `Live`; but a broken session has made every track `Away` by then.

**Fix.** Only the session judges (`life.finishedItsTracks`). A disconnect is clean if a media track has finished and none that had groups is unfinished. One that the relay had itself let go is excused for 3 s after the last finish.
State tracks count neither way, unless the source has no others. Having the core count only steady tracks against the source was tried first, and left the bug for video that is not steady.

**Test.** `TestWhichDisconnectsAreCleanExits` in `internal/session`, and `TestACrashIsNoCleanExit` in `internal/core`.

**Cost.** None.
