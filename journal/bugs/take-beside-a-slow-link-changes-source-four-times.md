# A take beside a slow link changes the source four times

**Found by** a sweep of the simulator: seed 9920000655, one of 1,000 with `-takes -lineup`.

**How it shows.** Both sources enter at one relay, whose cheapest path has all but stopped. An operator takes the source that trails and sends its frames in batches. Viewers change source four times within 5 s, which breaks P5. Nothing is skipped.

**Cause.** It is a regression: dcde4000 passes, and bisecting leads to the commit "Damp a source that relapses, and keep a take through a shared burst". Since then `keepsGroup` gives a taken source its grace before it has supplied anything, and the test passes without that.

**Tried.** Giving that grace only while the rival is delayed too passes this test, but undoes a take when a shared feed turns bursty (`TestATakeIsObeyedAsTheFeedOfBothSourcesTurnsBursty`), which is worse.

**Fix.** The grace only exposed the fault. The take went to the slow path, and a second path lent it the group. That counted neither as obeying the take nor against the slow path, so the next group came from the old source and the take was tried again, in the same way.
A route that a take chose, and that has supplied nothing, now loses its place to the path that does.

**Test.** `TestATakeBesideASlowLinkChangesTheSourceOnce` in `internal/check/sim`.

**Cost.** A lost packet in a take's first group moves the track to a dearer path, until its hold is over.
