# An earlier programme's finish ends one that crashed

**Found by** an independent recorded check.

**How it shows.** A programme finishes at relay a, which is then cut off from the mesh. The next starts there, and has a library viewer. Relay a crashes with the source, and restarts after the heal. The viewer gets `ended` (P4).

**Cause.** The second programme's word died with a, which learns the old finish from its peers. The viewer says that it has been watching, but not when, so it is given an end from before its first group.

**Open.** `TestAnEarlierProgrammesFinishDoesNotEndOneThatCrashed` in `internal/core/route`, which tests only the word and would have to move if the fix is in the viewer's request, is expected to fail.
