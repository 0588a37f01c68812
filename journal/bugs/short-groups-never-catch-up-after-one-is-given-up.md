# Short groups never catch up after one is given up

**Found by** `every-edge-is-silent` in `test/promises`, once, on a busy machine. Twelve more runs passed.

**How it showed.** An edge woke from a pause, and a library viewer on WebSocket, 80 ms away, moved there. Its sound, in groups of 40 ms, stayed dark for 5 s, until the library said `unavailable` and asked for the newest group.

**Cause.** A viewer who has been away for its whole budget is owed groups that have next to none of it left, so a short delay at the relay makes it give one up. It then marks the line with a ping, and sends nothing until that is answered. The next group ran out before the answer came. Giving that one up renewed the mark, and so on. A proxy hid the round trip from the kernel, or the relay would have started further on.

To check that, a build held each subscription's first write with under 100 ms left until its deadline. One run of two then failed with the same viewer, slots and times, after 125 waits for an answer had timed out. At b1cbac16 the same delay made 33 and 39 such waits time out in two runs. Those passed, though the sound waited 2.6 and 3.1 s.

**Fix.** The mark is renewed only if the line has been written to since the last. With the same delay, eight runs of eight passed, and at most three waits timed out in each.

**Wrong guesses.** The library's dial limit, and a refusal by the woken relay. In its traces the viewer had subscribed within 0.4 s of the waking.

**Tried.** Keeping the mark only while the line is clogged leaves a gap: an answer that comes at a group's deadline clears the line, and giving that group up marks it again.

**Test.** `TestShortGroupsCatchUpAfterOneIsGivenUp`. An older test of this backlog missed it, because no write failed there, and the fake session's ping outlasted its deadline.

## Stock viewers (fixed)

A stock viewer's groups each wait for an answer. The fake session let those answers outlast their deadlines, which hid three bugs.

1. Behind a proxy, a viewer that asked for old groups lost one after another, since none had time for its answer and so none showed the round trip. The answer that clears the line now shows it.
2. Groups shared an answer only as far as the kernel's round trip called for. Behind a proxy, sound of 40 ms over 80 ms therefore lost half its groups for good: 273 of 600 came.
   The quickest answer now counts as the round trip, if each group can't have its own (`cursor/short.go`).
3. A joiner's trial left no time for its group's answer. On a line of 1.3 times the bitrate it was sent all of a group that was then reset.

**Slow readers** give the same late answers as a long path. So the number of groups that share one starts at two, and doubles only while the answer comes no later.

**Cost.** A viewer behind a proxy who suddenly stops reading has up to two round trips of finished groups waiting, as one without a proxy always had.

**Tests.** `TestAStockViewerBehindAProxyCatchesUpOnShortGroups`, `TestASlowReaderOfShortGroupsDoesNotPassForALongPath` and `TestAStockJoinerIsSentNoPartOfAGroupThatItsLineCannotCarry`.
`TestAStarvedRelayDoesNotTimeAQuickLineAfterALostGroup` asked for two answers of 1.2 s within 2 s, which only the fake could give. They now take 0.7 s, which still leaves no time for a trial.
