# An earlier programme's finish ends one that crashed

**Found by** an independent recorded check.

**How it shows.** A programme finishes at relay a, which is then cut off from the mesh. The next starts there, and has a library viewer. Relay a crashes with the source, and restarts after the heal. The viewer gets `ended` (P4).

**Cause.** The second programme's word died with a, which learns the old finish from its peers. The viewer says that it has been watching, but not when, so it is given an end from before its first group.

**Fix.** No relay can tell this from a crash at the moment of the cut, which is owed `ended`. Only the viewer knows. Both libraries now say how long ago their last group can have been made, in the request's end group. A relay gives them no end from before that.

**Tests.** `TestAViewerIsNotToldOfAnEndFromBeforeItsLastGroup` in `client`; `TestOnlyThoseWhoHaveBeenWatchingAreToldOfAnOldEnd` in `internal/session/fanout`; a test in `web/test/driver.test.ts`.

**Cost.** None on the wire.

**Open.** A stock viewer that names a start group still gets `ended`. So does a library, if the crash came within its budget and a second of the earlier finish. `TestAnEarlierProgrammesFinishDoesNotEndOneThatCrashed` in `internal/core/route` is expected to fail.
