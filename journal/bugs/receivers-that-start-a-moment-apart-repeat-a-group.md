# Two receivers of a 29.97 feed that start a moment apart repeat a group

It came with [starting such a source at once](source-at-29.97-waits-before-it-publishes.md), and never was in a release. Fixed, unless the partner has no relay or is much slower.

**Found by** a tester who read that fix.

**How it showed.** Two receivers ran the UDP recipe with `--group 500ms`, and one joined 0.1 s after the feed began. Nothing failed, and the viewer got 15 pictures twice.
In another run the main receiver lost one keyframe, and then had its partner's numbers on other pictures for two groups.

**Cause.** A source takes the higher numbers at a keyframe that shows them. One that had missed that keyframe, by starting later or by a loss, went on with the lower until its relay told it. When it then left out a number, the edge took that from the partner, with pictures that it had delivered.

Two more ways to the same state showed in the code, and then in tests:

- A publisher kept a relay's word that there was no partner after it had moved to an older relay, which says nothing.
- Lost pictures make a feed look uneven. A receiver that also lost the keyframe that steps back forgot that its keyframes wander, and fell to the lower numbers for good.

**Fix.** The notice `partner` says whether another source is connected. If so, a source that may have missed the keyframe begins no group until word of it could have come (`quiet.go` in `internal/clients/grouping`).
A word counts only from the relay in use, and keyframes that have not moved keep what was known of them.

**Tests.** `quiet_test.go` in `internal/clients/grouping`, and `TestARelaysWordOnThePartnerEndsWithAMoveToOneThatSaysNothing` in `client`.

**Cost.** A source that starts with the lower numbers beside a partner leaves out the groups that begin in 1.5 s. With 2 s groups that is two or three, since the first has been waiting. It happens in one start of 60, and viewers notice if the partner is starting too.
One that loses the keyframe waits for up to a group and 4 s. That also holds the channel up if both lose it.

**What is open.** The relay can speak only of a partner that is connected. One that has the higher numbers and no relay looks like none at all, so the source must either wait for up to 42 s whenever it is alone, or take this risk.
It follows within 3 s and a group of the partner's return, and viewers can get one group twice. `TestAReceiverAgreesWithAPartnerThatHadNoRelayWhenItStarted` is marked as expected to fail.
The same goes for a partner that starts earlier and whose pipeline is over about 1 s slower, which `TestAReceiverAgreesWithAnEarlierPartnerWhosePipelineIsSlower` shows, also marked.
No length of wait closes that: until its first group, such a partner looks like one that is connected and has no input, and a source that waited for that one would keep the channel dark.
An edge that compared timestamps before it changed source would spare viewers the repeat. That was not reached.

**Closed since.** `quiet.go` is gone. Two receivers may be one apart until word has passed between them, and the edge compares timestamps, so [no picture comes twice](../numbering.md). The two marked tests now bound how long that lasts.
