# An HLS player that is behind gets 404 at a relay with other viewers

**Found by** an independent test of a rolling upgrade, as a lead.

This is fixed once the relay has had the track for 12 s.

**How it showed.** A balancer held a player's requests for 5 s, and then sent them to a relay that had only moq-lite viewers of the channel. Two or three listed segments got 404. hls.js skipped 4 s, and Shaka was still asking for them 20 s later.

**Cause.** Such a relay kept the 4 s of its viewers' budget. A track that is being spliced only moves forward, so it can't fetch its past as an unwatched one does. Its first playlist was short for the same reason.

**Fix.** A watched track of CMAF keeps its last 16 s, for a tap that may come (`fanout/past.go`).

**Tests.** `TestATapGetsThePastOfATrackThatHadOnlyOtherViewers` and `TestPastsKeepWithinTheirMemory`, in `internal/session/fanout`.

**Cost.** 12 s of each such track, or 4.5 MB at 3 Mbit/s, up to 1/32 of the relay's memory.

**Open.** A relay has nothing from before its first viewer, or before the ingress restarted. A second splicer listed one segment, since it shares the viewers' feed. Having that feed ask again would put 12 s of backlog beside their live groups, and was not built.
`TestAViewerWithALongBudgetGetsThePastOfATrackThatAnotherHasJustStarted`, in `internal/core`, is expected to fail.

**A crash brings it about.** The library's viewers reach a neighbour that lacked the channel about a second before Shaka does, and start its tracks. Shaka can be a group behind them, and then skips that group and freezes for 2 s.
With all of `hls/edge-crash` in one site, one or two of about 105 HLS viewers skipped in 6 of 16 seeds. With only HLS viewers, none did in 16. `TestNoShakaSkipsAtANeighbourThatLackedItsChannel` has one of those seeds.
A drill in separate parts has no delays between its relays, so they form one site. `TestDrillSteersHLSViewersFromARelayThatCrashes` has failed in this way.
