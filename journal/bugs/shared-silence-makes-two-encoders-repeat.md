# Silence that two encoders shared made them repeat

**Found by** the independent recorded check.

**How it showed.** Two unlocked encoders each began a group with silence. A failover after it gave 0.8 s of sound twice.

**Cause.** Equal checksums of a group's first sample passed for one encoder, unless the next group began alike.

**Fix.** A group states no checksum if its first block has the bytes of the one before, or if the picture before its keyframe was still. Readers need no change.

**Tests.** `TestSilenceThatTwoEncodersShareShowsNoKinship`.

**Cost.** One encoder that sends RTMP to two ingests skips a group at a failover in silence or on a still picture, unless the line-up says `shared`.
