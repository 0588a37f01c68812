# A quick restart from a new UDP port loses one more group

**Found by** the random feeds of an independent test, on real processes.

**How it showed.** An encoder was back 0.4 s after it stopped, from another port. Viewers lost its first group, and were told `unavailable`.

**Cause.** A second sender is ignored until the first has been silent for 0.5 s, so its first keyframe was thrown away.

**Fix.** What it has sent since the first one's last datagram is kept, and opens its feed.

**Test.** `TestASenderThatReturnsFromAnotherPortKeepsItsFirstDatagram` in `internal/clients/ingest`.

**Cost.** Up to 8 MB a port, for that half second.
