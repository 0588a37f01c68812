# The first cue of a source that is forgiven is lost

**Found by** an independent test of the fixes. It was never released.

**How it showed.** The only source's feed became 4.5 s late for good. When it was forgiven, viewers got its next group, and not the cue that fell in it.

**Cause.** The library [dates an event by its timestamp](old-cues-pass-for-fresh.md) if the media has just been as late. `lateness.peak` keeps that figure for up to a period after a pardon, so the cue is dated 4.5 s earlier than its picture, and is stale.

**Fix.** A pardon clears that figure.

**Test.** `TestACueInAForgivenSourcesFirstGroupIsDelivered` in `test/feeds`.

**Cost.** None.
