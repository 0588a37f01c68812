# An HLS player that is behind gets 404 at a relay with other viewers

**Found by** an independent test of a rolling upgrade, as a lead.

**How it showed.** A balancer held a player's requests for 5 s, and then sent them to a relay that had only moq-lite viewers of the channel. Two or three listed segments got 404. hls.js skipped 4 s, and Shaka was still asking for them 20 s later.

**Cause.** Such a relay kept the 4 s of its viewers' budget. A track that is being spliced only moves forward, so it can't fetch its past as an unwatched one does. Its first playlist was short for the same reason.

**Fix.** A watched track of CMAF keeps its last 16 s, for a tap that may come (`fanout/past.go`).

**Tests.** `TestATapGetsThePastOfATrackThatHadOnlyOtherViewers` and `TestPastsKeepWithinTheirMemory`, in `internal/session/fanout`.

**Cost.** 12 s of each such track, or 4.5 MB at 3 Mbit/s, up to 1/32 of the relay's memory.

**A track that others had just started** had no past to keep. A crash brings that about: the library's viewers reach a neighbour that lacked the channel about a second before Shaka does, and start its tracks with 4 s. With all of `hls/edge-crash` in one site, one or two of about 105 HLS viewers skipped a group in 6 of 16 seeds.
A second splicer alone had listed one segment, since it shares the viewers' feed. The same feed made any relay short whose upstream carried the track only for 4 s budgets, however long it had.

**Fix.** A feed that gets a requester with a longer reach states its `From` again, and upstream sends what was too old before (`feed/past.go`). That needs no new field, and an older relay ignores it. A tap on a young track gets the past from a second watch, which ends at the track's first group or after 1 s (`fanout/recall.go`). In 12 seeds nobody then skipped.

**Tests.** `TestAViewerWithALongBudgetGetsThePastOfATrackThatAnotherHasJustStarted` and `TestAViewerWithALongBudgetGetsThePastThroughARelayThatCarriesForShortOnes` in `internal/core`, `TestATapGetsThePastOfATrackThatOthersHaveJustStarted`, and `TestNoShakaSkipsAtANeighbourThatLackedItsChannel`.

**Cost.** Up to 12 s of the track cross the links once more, and the first player of such a track waits about 0.35 s, as at a cold relay. On a link of 1.3 times the track's rate, other viewers' worst lateness rose from 0.23 to 0.46 s, and on one of 4 times from 0.01 to 0.05 s. Nobody froze.

**Open.** A past that takes over 0.35 s to come is given up for the live groups. And a lone source has nothing from before its ingress restarted. [A pair's other source now supplies that](starting-relay-lacks-the-other-sources-past.md).

A publisher keeps only 4 s. So on real processes a lone relay that was down for 1 s listed two segments, and Shaka played on with no stop. After 5 s it lacked two groups, and Shaka stood for 6 s and went on.
