# A period that is stated too long darkens a channel that has begun to play

**Found by** an independent test of the fixes.

**How it shows.** A punctual stock source has `period=2s` and no media time, and its groups last 1.8 s or 1 s. Its first viewer gets two groups, and then none for 7 to 9 s.
With groups of 1 s or less it is told `unavailable`, since "the channel's sources have stalled or are too far behind" (P4). dcde4000 plays every group, and so does the right period.

**Cause.** `Track.Hurried` in `internal/core/clock/opening.go` drops groups from when the period is contradicted until 10 s after the first. It came with [doubting an opening backlog](opening-backlog-is-dated-before-its-end.md).
It is paid even at 1.8 s, where a backlog could gain only 1 s in that time.

**Fix.** The wait applies only until a group has been passed on. A source whose period is contradicted before that still starts up to 10 s late.

**Tests.** `TestASourceWhosePeriodIsStatedTooLongPlaysWithoutABreak` and `TestAPeriodThatIsStatedTooLongDoesNotStopASourceThatPlays` in `internal/core`.
