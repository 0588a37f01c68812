# `hitless status` shows no risk for a standby that is 2 to 3.5 s late

**Found by** a tester of the operator's tools. **It is still open** on relays where nobody watches the channel.

**How it showed.** The standby's feed came 2.6 s after the main source's. Status at an ingress showed no risk, the operator stopped the main source, and viewers were dark for 20 s.

**Cause.** Such a relay has only [health records](../health.md#comparing-counts-without-a-clock). It allows 1.5 s for skew and links, 1 s for each record, and 17 s a day for the relays' clocks.

**What was done.** The maintenance steps now use a relay that has viewers, which did show the risk.

**Test.** `TestAStandbyThatIsTooLateToUseIsARiskWhereNobodyWatches` in `internal/daemon/admin` is marked as expected to fail.

**Left to try.** Less slack would cover only a record's first two hours. Beyond that the records need renewing, or an edge that watches has to spread what it sees.
