# `unavailable` comes twice, with nothing between

**Found by** the check of the promises from outside.

**How it showed.** An application that read slowly was told `unavailable` twice in a row, though a signal is sent once for each change.

**Cause.** The channel had played in between. Those groups went stale in the library's queue and were dropped, which left the two signals side by side.

**Fix.** Both libraries leave out a signal that repeats the last event that the application took.

**Tests.** `TestAGroupThatTheApplicationNeverGotDoesNotRepeatTheSignal` in `client`, and `web/test/inbox.test.ts`.

**Cost.** None.
