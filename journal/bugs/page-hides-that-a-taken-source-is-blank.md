# The page hides that a taken source is blank, and guesses what is on the air

**Found by** an independent test of the live page and the player, in Chromium.

**How it showed.** A take of a black source was confirmed with no warning, and its badge turned from `blank` to a green `active`. A relay with no viewers called
a recovered source on the air 10 s before the failback.

**Cause.** A take was vetted for everything but blankness, and a route had one badge. When an edge fails back is that edge's own conclusion, which no other
relay is told.

**Fix.** The take warns, and the source keeps its `blank` badge and a red frame. Where nobody watches, the badge says what the relay does know: `first choice`,
the source that a new viewer there would get. To hold the old badge for the usual 15 s was not built, since a source that keeps failing waits for minutes.

**Test.** `TestATakeIsRefusedUnlessViewersWillGetItsSource` in internal/daemon/admin, and test/interop/desk-states.test.ts.
