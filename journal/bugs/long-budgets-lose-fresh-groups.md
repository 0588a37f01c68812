# Long groups and long budgets lost fresh groups

**Found by** independent tests of the core and of the recorder, and by the recorded check. Each came from a place that took 4 s for everybody's budget, or the longest for everybody's.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With groups of 6 s, a joiner or mover at an edge that nobody watched lost the open group, and was told `unavailable`. | The question for a track's timescale starts it with 4 s, and a transfer kept that expiry. | When a budget rises, an open group that could outlast the old one is sent again. | `TestAGroupThatOutlastedAShortBudgetIsSentAgainForALongOne` |
| A mover with 20 s skipped groups of 7 s, if its new edge had begun the track for a shorter budget. | A splicer never goes back, and only HLS had the past fetched for it. | A viewer that names its first group has it fetched too, from that group on, and waits up to 1 s for it. | `TestAMoverWithALongBudgetGetsEveryFreshGroup` |
| One viewer's long budget made all at a gateway skip, with numbers that rise in steps. | A group from the past had the open group's tag, so the peer gave that one up. | Such a group is not sent. | `TestAGroupFromThePastDoesNotOustAnOpenOne` |
| After a source's pause of 3 s, a recording lacked a group that viewers got. | A backlog's groups ended out of order, and the edge waited for the earlier only within 4 s. | It waits while that is open and fresh for anybody: 0.7 s, or 0.2 s beside an ordinary budget. | `TestALongBudgetGetsABacklogWhoseGroupsEndOutOfOrder` |
| An edge with an HLS player stayed on a hung source for 13 s, just after a take between unlocked encoders. | A whole, fresh copy of the next group meant no trouble, though it was passed over as a repeat. It stayed fresh for the longest budget. | Such a copy, or one in another language, excuses no silence. | `TestALongBudgetKeepsNobodyOnASourceThatHangsJustAfterATake` |

**Tried.**

- Renewing an open transfer's expiry passed the first case. `TestEveryCopyIsAPrefixOfItsGroup` then found damaged copies in 24 of 200 seeds, some of them called whole: frames that already waited expired, and later ones did not.
- Fetching a mover's whole budget at once filled a link of four times the bitrate for 5 s, and every mover there resumed late (`TestSequences/move-to-a-narrow-link`). It did so too if that mover's request was the first, so a mover's track now begins with 4 s until a source has answered. Doing only that for a joiner took away its first group, if groups were long, and on a slow line it then froze (`TestALongBudgetOnASlowLineOutlastsAFailover`). See below.
- Waiting for a backlog's earlier group only if it had lately grown left 7 of 845 groups out. It has not grown since before the pause.

**Cost.** The open group crosses a link twice when a budget rises on a track with long groups, or one that has just begun. With numbers in steps that share their low byte, a long budget's past can have a hole.

**Sweeps.** `bench/sim -stretched` has groups of up to 4 s, and a budget of up to 30 s for each set of viewers. The judge gives P2 a second more than a group of 3 s or longer.

**The slate's past.** An edge that started in an outage lacked the slate's earlier groups, so HLS listed gaps for segments that it had served. The slate's feed kept only 4 s, and the filler dropped older groups. The feed now has the viewers' budget, and a track is given that past until it has had a fresh group. A source that has brought only its own past, and is not working, is not waited for. Test: `TestAMoverWithALongBudgetGetsTheSlatesPastAtAnEdgeThatNobodyWatched`.

**Movers who come moments apart.** An independent test had five viewers with 20 s reach a cold edge 15 to 40 ms apart, the furthest behind last. Those skipped up to three groups. There were two causes:

- A mover waited for two other viewers' fetches, and then gave up. All who come during one fetch now share the next, which begins at the lowest of their groups.
- A feed that had recalled its past from some number counted as having all of it, so a lower number was not passed upstream. It now remembers the number. Fixing only the first cause left one run of four failing.

Test: `TestMoversWithLongBudgetsWhoComeMomentsApartGetEveryFreshGroup`.

**Past captions, open in part.** A mover's track began with 4 s whatever it held, and no past is fetched for events, so a mover with a long budget lacked older captions. Only tracks whose names begin with `video` or `audio` now begin so (`TestAMoversFirstRequestForCaptionsBringsAllTheirPast`).
That helps only if its subscription starts the track. At an edge that has had shorter budgets, or where the question for the timescale came first, they are still left out, as at 2bde6d45 (`TestAMoverWithALongBudgetGetsPastCaptionsAtAnEdgeThatHadShorterOnes`, marked). By the code, fetching them as pictures are would give the track's own splicer the same copies, which it would deliver after the newer ones, under raised numbers.

**A joiner's past.** An independent test had a joiner with 30 s at a cold edge, behind a link of three times the bitrate. It got a group that was 30 s old and then a hole of 24 s, and movers with the default budget skipped there. Its first request had brought all the past, oldest first, though a joiner starts on the newest group.
Every viewer's track of pictures or sound now begins with 4 s. If groups turn out to be over 2 s and none has come, the one before the open group is fetched as a mover's would be, which costs that joiner a round trip. It waits for the next group if it joins a cold edge during a stall, or if the numbers rise in steps: such a track was not steady in that test, and a feed recalls no past for those. Asking by the stride did not help. That left one edge of six failing: a mover who came before the first delivery had the request lowered to group 0, under the long budget. It is now lowered only to that mover's group. Lowering it to 4 s before the newest was tried first, and cost the mover a group.
An HLS player's first request still brings 16 s, and a standby that is asked before the first delivery brings the whole budget.
Tests: `TestAJoinerWithALongBudgetDoesNotFillItsEdgesLinksWithThePast` and `TestAJoinerWithALongBudgetStartsAtOnceOnTheNewestLongGroup`. The two waits have marked tests, in `test/feeds/open_joiners_test.go`.
