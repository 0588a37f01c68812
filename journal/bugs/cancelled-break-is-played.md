# A cancelled break is played

**Found by** independent tests of the core and of ingest.

**How it showed.** A break was announced and then cancelled. The standby's feed lost the cancellation. Viewers got the standby's cue for the break, and no cancellation.

**Cause.** A publisher that had not yet sent a cue swallowed its cancellation. An edge delivers a cue that either source has.

**Fix.** A cancellation is always published, with the time of the splice that it calls off. An edge leaves out a cue whose cancellation it has delivered, and HLS lists neither order as a break. [The design](../breaks.md) has the reasons.

**Test.** `TestACueIsSentOnceJustBeforeItsPicture` in `internal/clients/grouping`, and `TestEachCueComesOnceWhicheverSourceMissedOne` in `internal/core`.

**Cost.** Viewers of `scte35` now get cancellations of events that they never heard of.
