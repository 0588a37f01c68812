# Viewers get `ended` while a standby is reconnecting to a relay that restarted

**Found by** an independent test of the core, with real processes.

**How it showed.** The only relay restarted while the standby's uplink was down. The main source came back and finished. Viewers got `ended`, and groups from the standby 3 s later.

**Cause.** No relay was left that had heard of the standby.

**Fix.** A hitless publisher already says, when it connects, that it has had a partner. Its ingress now puts that in its [last word](../last-words.md), and the channel does not end while that is its only word.

**What failed.** Holding back the end for every listed source of which there is no word. A listed standby that is never started, or is refused, would then keep its channel from ending.

**Tests.** `TestAChannelWaitsForAPartnerThatOnlyItsSourceRemembers` in `internal/core`.

**Cost.** If the partner had finished before every relay restarted, viewers get `unavailable`. A stock publisher remembers no partner, so it gains nothing.

**Second fix,** for a stock main source. A listed source with no word holds back the end while the viewer's relay is under 45 s old. An older relay would have had its word. 30 s was too short for the test's story, and for a client whose backoff is that long. A first version went by when the source's relays came in reach, and so also held back an end after each heal. The test is `TestAStockSourcesFinishWaitsForAStandbyThatIsReconnecting` in `internal/core`.
