# A browser's track that has not started is called ended (open)

**Found by** a developer who ran `<moq-publish>` in Chromium.

**How it shows.** A viewer waits for `video/hd` before the page has started its camera, and is told `ended`.

**Cause.** A relay takes a subscription that a source finishes for a finished track, even if it has had no group. That publisher probably finishes one for a track that it can't serve yet.
The relay [asks again](finished-track-is-ended-for-good.md) after 5 s, but players stop at `ended`.

**Test.** `TestATrackThatIsFinishedBeforeItsFirstGroupHasNotEnded` in `internal/core` is marked as expected to fail. A fix was not reached. It must still give `ended` for a track that was finished before anybody asked for it.
