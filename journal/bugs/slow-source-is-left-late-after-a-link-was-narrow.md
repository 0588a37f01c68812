# A slow source is left late after a link was narrow (open)

**Found by** scenarios near crowded seed 950016848, which [now passes](late-source-is-not-left-in-time.md). It has not been run on real processes.

**How it shows.** A link that both routes cross is narrow for a while, and recovers. Within 30 s a source that sends five frames at a time slows to half speed. Playback resumes after up to 3.9 s, and a group may be skipped.

**Cause.** The link is taken for narrow for 30 s, unless a backlog is seen to drain fast. Until then the standby may have it only if it has less left to send (`deservesLink` in `splice/crowd.go`).

**Test.** `TestASlowSourceIsLeftInTimeBehindALinkThatRecoveredUnseen` in `internal/check/sim`, expected to fail.

**Tried.** Counting a batch's wait as the source's lateness halves the failures, but breaks P2 for a source of batches on a link that is still narrow.
