# A picture with 16 flagged or scrambled packets passes for whole

**Found by** an independent test against the standards.

**How it showed.** Sixteen packets in a row of one keyframe had `transport_error_indicator` set, or were scrambled. The group was delivered without them, even over SRT (P1).

**Cause.** Such packets were dropped, and it was left to the counter to show that. It has four bits. The same held for 16 packets of noise, for two short losses that RTP reported and that added up to 16, and in `hitless mend`.

**Fix.** Each stream counts the packets that went missing since its last one, by any sign: flags, stray bytes, and the numbers of SRT and RTP, which are now also read from datagrams that are joined on standard input. At 16 its counter proves nothing, and the picture is lost. A flagged packet counts against every stream, since its PID may be wrong. A scrambled one is a loss at once.

**Test.** `TestSixteenPacketsThatCannotBeReadAreALoss` and `TestRTPsNumbersShowLossesThatAddUpToSixteenPackets` in `internal/clients/transmux`.

**Cost.** Sixteen flagged packets of another stream, within one picture, now cost that picture's group.
