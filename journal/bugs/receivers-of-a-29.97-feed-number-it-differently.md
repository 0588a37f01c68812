# Two receivers of a 29.97 feed number it differently

Fixed, but for about one feed in 1,000 when a receiver starts out of its partner's reach. It had been one in 60.

**Found by** a tester of the libraries.

**How it showed.** A feed's keyframes were forced on the clock, and its times began at 101.972 s. A standby that joined 16 s after the main source numbered each group one higher. Viewers got the same two seconds twice, and later lost 4 s.

**Cause.** Numbers change 15 ms before a multiple of `--group`, and such keyframes wander over a frame: 2 ms later in each group, and then 31 ms back. Where that range held the point of change, a receiver's numbers
depended on where in it the receiver started. One with the higher numbers took the step back for a scene cut, and began again with the lower.

**Fix.** All receivers take the numbers of the latest keyframes (`wander.go`). One whose first keyframe is less than a frame before the point of change [goes by its relay's word](source-at-29.97-waits-before-it-publishes.md). Without that it waits, until a keyframe passes that point or steps back.
In mid-run, an early keyframe is held for one picture. It is a scene cut if that picture is a keyframe too, and otherwise opens its group.

**Tests.** `TestReceiversAgreeFromTheStartThoughTheKeyframesWander`, `TestALostKeyframeLeavesTheNumbersOfWanderingKeyframesAlone` and `TestEveryTrackOfALadderFollowsKeyframesThatWander` in `internal/clients/grouping`.

**Cost.** Some starts leave out a number, or wait for up to 1,001 frames while a relay is missing.
Feeds in that range are numbered one higher than the last release came to number them, so both of a pair are upgraded together.

**What is open.** The latest keyframe of each turn differs by up to 2 ms. If the point of change lies within that, a receiver that waits may see a turn that does not reach it, and take the lower numbers.
At the first keyframe that does, or once its relay reaches the partner, it skips one number and loses no picture (`TestReceiversOfKeyframesAtTheVeryEdgeComeToAgreeAndLoseNoPicture`). Until then a pair can be one apart.
`TestReceiversOfKeyframesAtTheVeryEdgeAgreeFromTheStart` is marked as expected to fail. Moving the feed's times by 50 ms avoids it.

**Timestamps alone cannot settle it sooner.** Two feeds whose clocks differ by less than a frame can have the very same keyframes for a while: for most of a turn, or for up to 1,001 groups if they differ by 1/30 ms.
A receiver that numbers them within that time must number them alike. Going from feed to such feed leads to the first again, a whole group later, whose numbers are one higher. So some receivers must wait that long, or disagree.

**Closed since.** Nobody waits, and [a disagreement is harmless](../numbering.md). The marked test asked for what the proof above rules out, and is gone.
