# Two cuts in a row skip several short groups

**Found by** a tester who read the fix for [one cut](far-side-of-a-cut-misses-its-first-groups.md).

**How it showed.** A lone source listed relays at three sites in a chain. The far link was cut, and 0.7 s later the near one. Viewers at the far site skipped 3 groups of 250 ms, or 5 of 100 ms, and resumed within 3 s.

**Cause.** The second cut stops the news of the first, so the source hears of both only 1.8 s after the first. It sends again what it wrote in the 1.5 s before it heard.

**Open: tried and failed.** `TestTheFarSideOfTwoCutsInARowIsSentTheGroupsFromTheFirst` is marked as expected to fail. The source's relay sees just what it would after one cut.
So the source would have to go back 2.2 s after every cut. That was tried for one cut, and sends groups that had got through, which `TestAPublisherSendsAgainEveryShortGroupThatACutHasKeptBack` forbids.

**Fixed since.** The far side's relay gave up its link a second after the first cut, and now says how long it has been on its side. The source goes back from the earlier of that and its own news. The test has lost its mark, and its script now has the far relay name its side at that time.
