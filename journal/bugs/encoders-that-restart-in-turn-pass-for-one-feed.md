# Two encoders that restart within 30 s of each other leave the standby useless

**Found by** an independent test of ingest.

**How it showed.** Each counted from 1.4 s again, 8 s apart. The second took its partner's offset and stayed 8 s behind, so the failover gave `unavailable`.

**Cause.** Any two feeds within 30 s of each other were taken for one feed that reaches a receiver late.

**Fix.** The relay also tells a publisher of its own last life. A feed that does not continue that one has restarted, and goes by the clock.

**Test.** `TestEncodersThatRestartInTurnStayAPair` in `test/feeds`.
