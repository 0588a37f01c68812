# A lone source's short group passed for whole if its frames came unevenly

**Found by** the check of the promises from outside, once, in `TestSequences/short-group-of-a-lone-source`. On busy cores it came back in one of 40 runs, with seed 134.

**How it showed.** A lone stock source with no `frames` finished a group after 26 of its 50 frames, and began the next on time. Viewers got the 26 (P1).

**Cause.** The ingress holds such a group to see where the next begins. Four things that a busy sender or an uneven line brings about each turned that off, in `core/clock` and `core/guess` alike.

- A usual gap between frames of over 120 ms passed for batches, which were not waited for.
- So did a stream's end that came over 70 ms after its last frame.
- Uneven arrivals made the track unsteady, though every group had the same 50 frames.
- Times of arrival or of sending had to put the next group within 100 ms of a period.

**Fix.** Gaps of up to 0.6 s are waited for, as they were with both a period and media time. The second condition is gone, and so is the third for groups of ten frames or more.
Without media time, a next group that is late still shows the hole, and one may be early by as much as frames were held up (`timetable.LeavesHole`).

| Held up about once a second, for up to | 120 ms | 200 ms | 400 ms |
|---|---|---|---|
| Served short, of 300 runs with six kinds of source | 222 | 294 | 300 |
| Now | 0 | 0 | 0 |

**Tests.** `TestAShortGroupIsSkippedThoughItsFramesComeUnevenly` and `TestAShortGroupIsSkippedThoughItsSourceHasOneHiccup` in `internal/core`.

**Cost.** A source that sends in batches now has the [costs of that wait](undeclared-short-group-passes-for-whole.md) too, and its last group before a rest comes up to 0.9 s after a full one would have.
Without media time, a group that is [meant to be short](groups-that-are-meant-to-be-short-are-lost.md) is also lost if the next begins up to about 0.4 s after the grid, in place of 0.1 s.

**Still open.** With no period, a sender that is held up for longer than that, just as the next group is due, arrives like one that rests. `TestAShortGroupIsSkippedThoughItsSourceIsThenHeldUp` marks it.
