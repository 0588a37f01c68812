# A viewer can freeze when a crowded relay drains

**Found by** the scaled region in [the world](../world.md): one viewer of 7,500, in one of four drains.

**How it showed.** It had been getting each group as soon as that was whole. It was told to move at 66.30 s, with the group due at 65.95 s still to come, and first asked its next relay at 67.01 s. That made a gap of 3.06 s.

**Cause.** Not traced. The draining relay did not bring that group, and the viewer took 0.7 s to ask another.

**Open.** `TestRegion` in `internal/check/world` marks up to five such viewers.
