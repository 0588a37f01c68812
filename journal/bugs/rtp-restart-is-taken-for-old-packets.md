# An RTP sender that numbers afresh is ignored

**Found by** an independent test of outside formats.

**How it showed.** A gateway went back to number 1 with the same SSRC, and both sources were dark for 18 s.

**Cause.** Any datagram up to 2,000 numbers behind was dropped as a copy.

**Fix.** One whose content differs from what that number brought is a restart. So is a second in which only old numbers come.

**Test.** `TestAnRTPSenderThatNumbersAfreshCostsOneGroupAtMost` and `TestAnRTPSenderThatSendsTheSameAgainIsHeardWithinASecond` in `internal/clients/transmux`.

**Cost.** 8 KiB for each feed, and a hash of each datagram.
