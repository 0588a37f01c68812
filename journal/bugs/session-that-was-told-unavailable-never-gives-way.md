# An idle session that was once told `unavailable` never gives way

**Found by** an independent test of the fixes to the door. It is what remains of [sessions that once watched](sessions-that-once-watched-never-give-way.md).

**How it showed.** A client asks for a group 20 s ahead of a channel that plays, gets `unavailable` after about 7 s, and leaves the session idle. It does so again with a new one.
One token thus takes all of a relay's files, whatever its `seats`, and newcomers are refused.

**Cause.** `Viewer.noteEnd` (internal/session/viewer) takes any `unavailable` for an outage of the channel, and the mark outlasts the outage too. A marked session counts as watching, and holds no seat of its token's.

**Fix.** The mark is set only if the track itself had stopped, which no viewer can bring about. It still outlasts the outage.

**Test.** `TestASessionThatAskedForAFutureGroupIsNotInUseForEver`, in `internal/session/viewer`.

**Cost.** None that is known.
