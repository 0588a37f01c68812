# The browser library keeps memory for each frame, until the tab crashes

**Found by** a tester of the client libraries.

**How it showed.** About 450 bytes a frame, or 3 GB a day for video with sound.

**Cause.** @moq/net 0.3.4 races each frame against the `closed` of its track and its group, and each race leaves a waiter on both. A watch's track never closes, and nor does the one group of notices.

**Fix.** `web/src/subscribe.ts` makes those two keep only their latest waiter, on our own subscriptions alone. It leans on @moq/net's inner workings, so the test guards an upgrade. Subscribing afresh now and then was not built: notices would be lost in the gap. Nor was renewing the connection, which a full relay would refuse.

**Test.** "nothing is kept for each frame or notice", in `test/interop/library-lasting.test.ts`: 65 promises for each group of 10 frames without the fix, and none with it.

**Cost.** None measured. By its code, @moq/net still keeps one waiter for each question for the clock, usually one in 30 s.
