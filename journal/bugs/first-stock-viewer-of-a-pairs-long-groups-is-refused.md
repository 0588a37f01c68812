# The first stock viewer of a pair's long groups is refused with `too long`

**Found by** an independent recorded check.

**How it showed.** Two sources publish groups of 4 s, at relays a and b. A stock viewer is the first to subscribe at either relay, with a max latency of 100 ms, or the 3 s that playing.md advises.
moq-lite.md says that such a value is raised, but the subscription is reset at once with `too long`. A second request is served, if the client makes one. With one source, the first is served.

**Cause.** `Splicer.Step` signals `TooLong` as soon as one source has reported its period. It describes the track to the sink only once the other has reported too (`settled`). `widenBudget` (`session/send`) so finds no period in the track's info, and leaves the budget at 4 s or less.

**Fix.** `TooLong` waits until the sources have reported, as the description does.

**Test.** `TestTheFirstStockViewerOfAPairsLongGroupsHasItsBudgetRaised`, in `test/e2e`.

**Cost.** That signal can come 300 ms later.
