# A receiver that started on a late word shifted its feed by a group

**Found by** the recorded check, once, on a starved machine.

**How it showed.** A standby restarted, and put its feed 2 s back. It took that back 2 s later. A viewer got one group from it, and the same pictures from the main source under the next number (P1).

**Cause.** A relay's word of the channel's clock does not say how long it was on its way. When that was over 1.5 s, the feed seemed to have leapt ahead, and was brought back.
The edge could not see the repeat, since a shift of a whole group looks like a step in the feed.

**Fix.** A feed that seems ahead keeps its times if its keyframes are on the channel's boundaries, and the channel's own date for its timestamp is now. An edge or library also takes a group for a repeat if it has the last one's feed time and first sample.

**Tried.** The keyframes alone. Leaps of about two groups then passed for late word in the sweep of steps and restarts, and one put the numbers back.

**Tests.** `TestAReceiverThatStartsOnALateWordKeepsTheFeedsTimes` in `test/feeds`, and `TestBytesTellARepeatFromAStepOfAWholeGroup`.

**What is left.** If the publishers' wall clocks differ by over 1.5 s, or the feed has drifted that far from its dates, the shift still happens.

## A running RTMP source

The recorded check cut a locked RTMP source's uplink for 3 s. The word that had waited there made its partner's shift, which was a group lower, seem nearer to the clock. It took that shift for good, so the pair was misaligned, and a take of it was not obeyed.
A source that counts from its connection, and was placed beside its partner by the clock, now never takes that one's shift. The test is `TestALateWordMovesNoRTMPSenderOffItsPartnersNumbers` in `test/feeds`.
