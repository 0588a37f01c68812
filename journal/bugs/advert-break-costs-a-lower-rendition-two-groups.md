# An advert break cost a lower rendition two groups

**Found by** an independent test of feeds.

**How it showed.** All renditions restarted their keyframe interval at one picture, but the first reached the publisher later than another. That one lost 3.5 to 3.9 s.

**Cause.** It waited for the lead track only if that had already shown its own keyframe. A rendition that came later than the lead track had the opposite trouble: the grid had moved before it began the group in question.

**Fix.** A rendition's pictures don't pass a boundary without a keyframe until the lead track has got there, for up to 1.25 s. One that is behind goes by the grid of its own time.

**Tests.** `TestABreakCostsNoRenditionOfALadderThatComesApart`, seeded, in `test/feeds`.
