# A receiver that starts while cut off from its partner never counts the wraps

**Found by** a tester with real encoders and players.

**How it showed.** A site's link came up 8 s after its receiver. The pair stayed 95,442 s apart, and `misaligned`, until somebody restarted the receiver.

**Cause.** The publisher asked once what time the channel carried, by watching it, and was answered by its own first group.

**Fix.** While a channel's sources count over a minute apart, a relay sends its publishers the higher count every 3 s, in a new notice. It has that from the health records.
A publisher that finds itself a whole number of wraps behind adds them in mid-run.

**Test.** `TestAReceiverThatStartsCutOffCountsTheWrapsOnceItIsLinked` in `test/e2e`, and `TestAReceiverThatSawOnlyItselfTakesItsPartnersWrapsFromItsRelay` in `internal/clients/grouping`.

**Cost.** Notice kind 9, which older libraries ignore. The receiver's own relay has to be upgraded. Its group in progress is dropped, and its viewers get `renumbered`.

**Why not ask again.** An edge keeps to the source that it played first, and a new watch takes the cheapest, so a main source would go on seeing itself.
