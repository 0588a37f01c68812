# An earlier programme's finish ends one that crashed

**Found by** an independent recorded check.

**How it shows.** A programme finishes at relay a, which is then cut off from the mesh. The next starts there, and has a library viewer. Relay a crashes with the source, and restarts after the heal. The viewer gets `ended` (P4).

**Cause.** The second programme's word died with a, which learns the old finish from its peers. The viewer says that it has been watching, but not when, so it is given an end from before its first group.

**Fix.** No relay can tell this from a crash at the moment of the cut, which is owed `ended`. Only the viewer knows. Both libraries now say how long ago their last group can have been made, in the request's end group. A relay gives them no end from before that.

**Tests.** `TestAViewerIsNotToldOfAnEndFromBeforeItsLastGroup` in `client`; `TestOnlyThoseWhoHaveBeenWatchingAreToldOfAnOldEnd` in `internal/session/fanout`; a test in `web/test/driver.test.ts`.

**Cost.** None on the wire.

**Second fix,** for a stock viewer, which says only its start group. A finish now tells the last group of each track of media. A viewer who asks from three or more beyond that has had another programme, and gets `unavailable`. Events and state are left out, since edges renumber them. The health record already has a count, but it is dropped after ten minutes, and an undeclared source has none.

The tests are `TestAnEarlierProgrammesFinishDoesNotEndOneThatCrashed` in `internal/core/route`, which asked relays alone to tell the two apart and now states the last group, and `TestAnEndIsNotForAViewerWhoAsksFromBeyondIt` in `internal/relay`.

**Open.** Nothing tells them apart if the second programme counts from lower numbers, or the word has passed a relay of protocol 6.
