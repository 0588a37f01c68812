# Two encoders that start seconds apart pass for one feed

**Found by** an independent test of the clients. The last release has it too.

**How it showed.** Two ffmpegs sent MPEG-TS that counted from 0, and started 10 s apart. A failover was dark for 21 s.

**Cause.** Their timestamps and arrivals are those of one feed that a receiver gets 10 s late, so the standby took its partner's offset, and was late.

**Fix.** The bytes tell them apart. A source whose feed counts from 0 states a checksum of its first picture, with its rank. One that began at the same timestamp with another has its own encoder, and goes by the clock.

**Test.** `TestEncodersThatEachCountFromTheirOwnStartAreNotOneFeed` and `TestAFeedThatOneReceiverGetsLateFromItsStartIsNotShownTwice` in `test/feeds`.

**Cost.** Eight bytes a group. Of two encoders that count one programme from its start, one that is over 1.5 s slower passes for live.

**What no rule can tell.** Two encoders that open with the same bytes, as two plays of one file do, still pass for one feed. So do two of which a receiver missed the first picture. The line-up's `encoders: separate` states it (`TestEncodersThatAreStatedSeparateAreNotOneFeed`).
