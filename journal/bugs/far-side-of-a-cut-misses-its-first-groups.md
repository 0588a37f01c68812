# The one relay beyond a cut skips several short groups

**Found by** a tester of the core.

**How it showed.** A lone source listed a relay on each side. Viewers beyond the cut skipped 3 or 4 groups of 100 ms, or 15 of 20 ms. With two relays beyond it they skipped none.

**Cause.** The publisher sent again what it had written in the 1.5 s before it was told of the cut. One missing relay counts as a cut 0.5 s later than two do, which came to more than that.

**Fix.** It counts back from when its relay's side changed its name, which is as soon as the link is given up.

**Test.** `TestTheFarSideOfACutIsSentTheGroupsFromBeforeItWasTold`. The tester's scenario holds.

**Cost.** Up to 0.5 s more is sent again, or more for a source that waited for its turn to be told.

**What failed.** Going back 2.2 s after every cut sent groups that had got through, which `TestAPublisherSendsAgainEveryShortGroupThatACutHasKeptBack` forbids.
