# Unlocked encoders drifted apart until a failover was dark

**Found by** an independent test of feeds.

**How it showed.** Once two clocks were about 3 s apart, which takes 17 hours at 50 ppm, the slower source counted as late. When the faster died, viewers were dark for 20 s. A faster standby took viewers from a healthy main source.

**Cause.** A source was put on its partner's clock only as it started.

**Fix.** [It goes on comparing them](../following-a-partners-clock.md), and the one that nobody watches moves by a group.

**Tests.** `TestEncodersWhoseClocksDriftStayAPair` and `TestNeitherEncoderFollowsOneThatHasFallenBehind` in `test/feeds`, and `TestTwoClocksStayAbreastForDays`.

**Cost.** A faster standby leaves out one group at each move, so a failover in those 2 s skips a group more.
