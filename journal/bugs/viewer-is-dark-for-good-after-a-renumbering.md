# A viewer was dark for good after a renumbering

**Found by** an independent test of the slate's fixes. It is in 2bde6d45 too.

**How it showed.** Viewers had the slate, and a source started on a lower count. If their lines stalled for 1 to 2 s just then, 10 to 40% of them lost every later group of a track, while the relay went on sending (P2, P4).

**Cause.** Notices name a track, and not a request. The old subscription's reset overtook the notice of its last group, so the Go library gave that to the new request. It had the highest number, and so was never dropped. Every new group whose notice came before its stream then seemed to have been passed over.

**Fix.** A request ignores notices that the relay wrote before it was made, going by the bound on the relay's clock that the library keeps.

The browser library matches notices in the same way, but keeps groups by their streams. Such a notice there put off the end, and cost a group whose own notice came over 1 s late. It has the same fix.

**Test.** `TestViewersWhoseLinesStallAsTheyAreRenumberedPlayOn` in `test/feeds`. It is a race between goroutines, so without the fix it fails only in some runs. `TestANoticeLeftFromAHigherCountCostsNoGroup` and its twin in `web/test/driver.test.ts` fail in every run.

**Tried.** Dropping a higher group with no stream when a lower one is vouched for. It passed the same cases, but assumes an order of notices that a test of the browser library doesn't keep.
