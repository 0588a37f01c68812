# A late standby ends a viewer with a tight budget for good, as `too long`

**Found by** a tester of the operator's tools.

**How it showed.** Groups lasted 2 s and the budget was 2.4 s. After a failover to a standby that trailed by 0.5 s, `hitless watch` exited with "groups last 2s, and the latency budget is 2.4s". It never played again, though the main source came back.

**Cause.** When no group had met a budget for 6 s, the relay said `too long` if the budget was under a group and 500 ms.

**Fix.** It says that only if a group that was on time would not fit: under a group, half the round trip and 100 ms. Otherwise it says `unavailable`, after which playback returns.

**Test.** `TestGroupsThatFitTheBudgetButComeLateAreNotTooLong`.

**Cost.** A viewer whose budget never suffices because of a long path in the mesh gets `unavailable`, with the budget in its words, where it got `too long`.

**Tried.** Sparing only subscriptions that had been served. The viewer's next request is a new one, and would have been ended instead.
