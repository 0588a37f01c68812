# A UDP sender that returns from a new port loses its first group

**Found by** an independent test of ingest.

**How it showed.** Its first group came after 4 s.

**Cause.** The datagram that showed the new sender was thrown away. It has the tables and the start of the keyframe.

**Fix.** It is kept for the next feed. A sender that is replaced no longer ends the publisher if what it sent was no MPEG-TS, as a stray datagram did.

**Test.** `TestASenderThatReturnsFromAnotherPortKeepsItsFirstDatagram` in `internal/clients/ingest`.
