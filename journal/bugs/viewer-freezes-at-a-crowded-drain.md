# A viewer can freeze when a crowded relay drains

**Found by** the scaled region in [the world](../world.md): one viewer of 7,500, in one of four drains.

**How it showed.** It had been getting each group as soon as that was whole. It was told to move at 66.30 s, with the group due at 65.95 s still to come, and first asked its next relay at 67.01 s. That made a gap of 3.06 s.

**On real machines** an edge's drain froze 800 of its viewers, and 94 skipped. Its port dropped up to 19,000 packets a second in the next burst, while it sent 75,000 to 84,000 in place of 54,000.
The eight viewers looked at were all on QUIC, and most first asked another relay over 3 s after their last group.

**Fixed.** Goodbyes and closes overflowed the port in a burst: see [leaving.md](../leaving.md#a-drain). In run T an edge's drain froze nobody, and its hit was 0. `TestRegion` in `internal/check/world` no longer has a mark.
