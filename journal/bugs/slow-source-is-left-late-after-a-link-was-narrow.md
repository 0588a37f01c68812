# A slow source is left late after a link was narrow

**Found by** crowded seed 1001089643, and scenarios near [950016848](late-source-is-not-left-in-time.md). It was never in a release, and has not been run on real processes.

**How it showed.** A link that both routes cross is narrow for a while, and recovers. Within 30 s a source that sends in batches slows to half speed. Playback resumed after up to 3.9 s, and a group could be skipped.

**Cause.** The link was taken for narrow for 30 s, unless a backlog was seen to drain fast. Until then the standby was asked only if it had less left to send.

**Fix.** If nothing has waited at the link for a group and 1 s, and the source's own report is 450 ms overdue, a standby that has the group is asked (`leavesLinkIdle` in `splice/crowd.go`).
A link also counted as shedding until a group had come whole after those that it left out. That now ends as soon as its backlog drains fast.

**Tests.** `TestASlowSourceIsLeftInTimeBehindALinkThatRecoveredUnseen`, `TestASlowSourceIsLeftInTimeJustAfterALinkHasShed` and `source-slows-after-a-link-recovers` in `internal/check/sim`. Of 300 scenarios near the two seeds, 191 and 203 failed, and none and one do.

**Cost.** On a link that is still narrow, the second copy takes room until its backlog shows. Of 3,000 `-narrow` seeds, one more fails and one fewer.

**Tried.** Counting a batch's wait as the source's lateness broke P2 for a source of batches on a link that is still narrow.
