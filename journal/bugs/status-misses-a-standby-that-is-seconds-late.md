# `hitless status` shows no risk for a standby that is 2 to 3.5 s late

**Found by** a tester of the operator's tools. A developer found the second case while fixing the first.

**How it showed.** The standby's feed came 2.6 s after the main source's. Status at an ingress showed no risk, the operator stopped the main source, and viewers were dark for 20 s.
A standby that had been on time and then fell 2.6 s behind showed no risk on any relay for 22 s, even where the channel was watched.

**Cause.** A relay without viewers has only [health records](../health.md#comparing-counts-without-a-clock). It allowed 1.5 s for skew and links, 1 s for each record, and 17 s a day for the relays' clocks.
In the second case the count stayed right, because the ingress dates a late group by when it was due. Any whole group then counted as a sign of health, though it was over the budget.

**Fix.** A count has 0.2 s of slack, and is renewed every 10 minutes, so the tolerance stays at 1.4 to 1.5 s. A track that keeps rougher time doubles its slack until the next renewal, and its record says so. That replaces the separate slack for guessed periods.
A group that ends over the default budget, and over 2 s late, no longer keeps its track from being `stalled`.

**Test.** `TestAStandbyThatIsTooLateToUseIsARiskWhereNobodyWatches` (internal/daemon/admin), and `TestATrackWhoseGroupsEndOverTheBudgetHasStalled`, `TestAGoodCountHasLittleSlackAndIsRenewed` and `TestARoughCountIsToldSeldomAndSaysHowRoughItIs` (internal/core/monitor).
With two ffmpeg encoders, a standby that was 2.1 s late from its start is `misaligned` at an ingress, one that falls 2.6 s behind is `stalled` within 8 s, and 0.6 s raises nothing.

**Cost.** A mesh at rest is no longer silent. By the sizes in [health.md](../health.md), 20,000 sources cost each relay about 10 kB/s. These are not route updates. A source at an older ingress keeps the old tolerance.

**Tried.** Telling operators to use a relay with viewers. That was only advice, and missed the second case.
