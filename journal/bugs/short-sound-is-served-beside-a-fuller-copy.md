# A short group of sound is served beside a fuller copy

**Found by** a test of an encoder that hangs just after a scene cut, with a fragment a GOP.

**How it showed.** Its publisher ended that group at the scene cut. Viewers got the standby's whole picture, but the short sound, and lacked a second of it.

**Cause.** An ingress looks for groups that end early only among pictures.

**Tried.** The same for sound that lacks over 0.25 s cured it. But sound comes in batches, so the next group doesn't follow straight on at an ordinary break, and edges then fetched the standby's copy or changed source. It was undone.

**Tests.** `TestAShortGroupOfSoundGivesWayToAFullerCopy` in `test/feeds` is marked. `TestAFragmentThatEndsAtAFirstSceneCutGivesWayToAFullerCopy` has the picture.

**No bug.** With no partner that short group is served. It decodes, its input shows no loss, and an encoder that restarts its interval there sends the same bytes.
