# Viewers get `ended` while a standby is reconnecting to a relay that restarted

**Found by** an independent test of the core, with real processes.

**How it showed.** The only relay restarted while the standby's uplink was down. The main source came back and finished. Viewers got `ended`, and groups from the standby 3 s later.

**Cause.** No relay was left that had heard of the standby.

**Fix.** A hitless publisher already says, when it connects, that it has had a partner. Its ingress now puts that in its [last word](../last-words.md), and the channel does not end while that is its only word.

**What failed.** Holding back the end for every listed source of which there is no word. A listed standby that is never started, or is refused, would then keep its channel from ending.

**Tests.** `TestAChannelWaitsForAPartnerThatOnlyItsSourceRemembers` in `internal/core`.

**Cost.** If the partner had finished before every relay restarted, viewers get `unavailable`. A stock publisher remembers no partner, so it gains nothing.

**Still open** for a stock main source. The relays then see just what they would if the standby had never been started. `TestAStockSourcesFinishWaitsForAStandbyThatIsReconnecting` in `internal/core` is marked as expected to fail.
