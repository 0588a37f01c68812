# Held pictures pass for a silent source

**Found by** [a recorded check](../broadcast-check.md), before any release. It came with [keyframes that move](../moved-keyframes.md).

**How it showed.** An encoder with a fixed GOP added a keyframe at each advert break. With no fault, edges left the taken source, and viewers had the other for up to 28 s of 62.

**Cause.** Both publishers hold the pictures from such a keyframe until the boundary, and then send them in a burst. An edge saw up to 1.7 s of silence, asked standby after standby, and gave the group to whichever burst came first.

**Fix.** The publisher supplies the missing fact. For each picture that it holds, it tells its ingress how far it has got (`Track.Holding`, `lite.ReplyHeld`). The ingress reports that (`wire.Report.Held`), and an edge counts it as the picture's arrival.
So a hold is no trouble and starts no race, and a source that stalls in one is noticed as soon as ever. A hold costs one report a picture on each mesh feed, where it used to cost a second copy.

| Option | Result |
|---|---|
| Compare the two copies' frames | Cured only breaks that restart the interval. One form of it cost two viewers of `faults/narrow-link` a group. |
| Also ignore the 55 ms after a route resumes | Real processes changed source in none of five runs, from four of four. This file then called it fixed, but `TestSceneCutsChangeNoSource` still failed 8 runs of 40. |
| Don't hold | Reasoned. To cut at once lets scene cuts set the boundaries, which differ between encoders. To write on can't be undone if the interval has restarted. |
| Say once until when the hold lasts | Reasoned. A stall in a hold would go unseen for up to 1.7 s. |
| **Say so for each picture** | That test failed none of 100 runs, with the first two options' rules deleted. |

One part of the second option stays: a standby counts as flowing only while it carries. I deleted that too, and `TestTwoOverfullPathsDoNotTakeTurns` then failed on 11 seeds of 20, against none with it.

A stricter test then counted the edge's requests to standbys, and found two more faults. Both took a short group for one of usual length:

- The edge dated it a period before the next, so it seemed nearly stale at once. That cost a second copy.
- If a standby finished it and the next within 0.5 s, the edge reckoned that it had finished the first 2 s ago. A source that lagged by 0.4 s then lost its place every time. A group now ends no sooner than the last word that it was held.

**Tests.** `held_pictures_test.go`, `TestSceneCutsChangeNoSource` and `TestCuedBreaksThatKeepTheIntervalUndoNoTake`, in `test/feeds`.

**Left.** The hold still delays viewers of early frames. A relay of version 6 passes no such word on, so edges behind one can change source at a hold until it is upgraded.
