# A sparse track gets the wrong signal, or none

**Found by** independent tests of the core and of the clients.

**How it showed.** A healthy channel's cues were `unavailable` until the first, and so was a library's resting track with no catalog. A viewer with two relays got no signal for 36 s after the only source died.

**Cause.** The ingress did not know those tracks for events that exist. The libraries took a keep-alive from a relay that was only holding the request for proof of a source.

**Fix.** A track may rest once the catalog lists it as cues or the library describes it. It is available again when its source is. A keep-alive says if its relay has no source, and then doesn't outweigh another's `unavailable`. See [the design](../events-follow-the-lead.md).

**Test.** `TestATrackOfEventsIsAvailableAgainWhenItsSourceIs` and `TestALibrarysTrackMayRestBeforeItsFirstEvent` in `core`. `TestASparseTrackIsUnavailableWhenEachRelayGivesUp` in `policy/move`.

**Cost.** With no catalog, a library's track that has no period and is not named `video*` or `audio*` counts as events if another track has a period, as timing.md says.
