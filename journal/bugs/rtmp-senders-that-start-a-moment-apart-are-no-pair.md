# RTMP senders that start a moment apart are no pair

**Found by** a check, in virtual time, of the known bug that a pair on RTMP repeats or skips at a failover.

**How it showed.** Two senders copy one feed by RTMP, and the second connects 0.6 to 1.4 s after the first. A failover skipped a group, or left the channel dark for 8 s. A sender that connected later was paired correctly, by [the channel's clock and its own keyframes](../who-gives-way-in-a-pair.md).

**Cause.** Timestamps within 1.5 s of a partner's were taken for the same feed's. The standby then counted that much behind, and cut its groups under other numbers.

**Fix.** An input that counts from its connection doesn't take a partner's offset if that puts none of its keyframes on the partner's boundaries.

**Test.** `TestRTMPSendersThatStartAMomentApartAreAPair` and `TestRTMPSendersThatReconnectStayAPair` in `test/feeds`.

**Cost.** The two then have unlike shifts, so relays raise `misaligned`, and viewers don't fail back by themselves.

**Keyframes of their own.** Two such encoders agree only to within half a group, and a change between them repeated up to that much. No numbering can mend that, since a group starts only at a keyframe, so [it now skips](../two-encoders.md). `TestAFailoverBetweenEncodersThatShareNoClockRepeatsNothing` allows just the least skip that is sure to repeat nothing.
