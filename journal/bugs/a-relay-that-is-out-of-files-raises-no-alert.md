# A relay that is out of files raises no alert

**Found by** a tester of access and operations.

**How it showed.** While a relay refused everybody for want of files, `viewers_refused_total` was 0 and `headroom_ratio` was 0.99.

**Cause.** The listener refused before the queue that counts refusals, and the headroom left files out.

**Fix.** The listener counts its own refusals, on UDP too. The headroom is at most the share of the movers' files that sessions and HLS answers leave.

**Test.** `TestFloodAtARelayThatIsOutOfFilesIsReportedAndHoldsUpNoSource` in test/e2e.

**Cost.** None.
