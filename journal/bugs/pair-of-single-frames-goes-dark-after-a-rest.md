# A pair of single frames goes dark after a rest

**Found by** a tester who read a fix for [late single frames](late-single-frames-pass-for-a-rest.md), which caused it. It was never released.

**How it showed.** Two stock `@moq/net` sources on lite-04 sent a thumbnail a second, or a frame of sound every 500 ms. Both rested for 5 or 6 s, and their numbers then went straight on.
With no fault, viewers lost the next 20 to 23 s, and a joiner waited up to 12.6 s. The last release lost nothing.

**Cause.** The fix assumed that sources which share their numbers count by the clock. Two that count the items of one input share them too, and their rest was taken for lateness.

**Fix.** It is undone. The bug that it mended takes two faults, and this one took none.

**Test.** `TestAPairOfSingleFramesGoesOnAfterARest` in `internal/core`.

**Cost.** None. That bug is now mended for video alone, by the track's name.
