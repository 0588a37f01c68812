# The live page blames links for stalled sources, hides the ends of names, and counts HLS oddly

**Found by** a tester of the live page and the metrics.

**How it showed.** With both sources stopped, up to 12 routes were drawn in red over healthy links. On a phone, two long names were cut to the same text. Three HLS players showed as "Viewers 0" and "1 watching".

**Cause.** Every detour that was tried was listed as a failed route; names lost their ends; and nothing said how HLS counts.

**Fix.** A stalled source has one route, shown as `stalled` and drawn in grey. A long name loses its middle. The page and `hitless status` say that their total leaves HLS out, and the page that a channel's HLS players count as one.

**Test.** `TestThePathsThatWereTriedToAStalledSourceAreListedAsOne` (internal/daemon/admin), `TestStatusSaysThatItsCountOfViewersLeavesHLSOut` (internal/cli), and test/interop/live-page.test.ts.

**Cost.** None.

**Tried, and left.** The routes show as failed for the 5 to 7 s that an ingress takes to call its source stalled.
