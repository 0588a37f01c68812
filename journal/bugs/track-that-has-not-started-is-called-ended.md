# A browser's track that has not started is called ended

**Found by** a developer who ran `<moq-publish>` in Chromium.

**How it showed.** A viewer waited for `video/hd` before the page had started its camera, and was told `ended`.

**Cause.** A relay took a subscription that a source finished for a finished track, even if it had had no group. That publisher probably finishes one for a track that it can't serve yet.
The relay [asked again](finished-track-is-ended-for-good.md) after 5 s, but players stop at `ended`.

**Fix.** Such a track is `unavailable`, and is asked for again each second. It ends when its source exits cleanly. That has been shown in virtual time, and not rerun in Chromium.

**Test.** `TestATrackThatIsFinishedBeforeItsFirstGroupHasNotEnded` in `internal/core`.

**Cost.** A stock source that stays connected, and finished a track before its relay had any of it, gives `unavailable` for that track and not `ended`. The two arrive alike, and a false `ended` is the worse.
