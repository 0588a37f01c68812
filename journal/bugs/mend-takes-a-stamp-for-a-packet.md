# `hitless mend` takes the stamp of a 192-byte packet for its start

**Found by** a reader of the fix that let `hitless mend` take such packets. It never was in a release.

**How it showed.** Where the stamps' first byte was 0x47 at a start, or after noise, `hitless mend` wrote packets that began four bytes too soon. That byte stays the same for 0.6 s, so ffmpeg would lose up to that much of the feed.

**Cause.** Two sync bytes 192 bytes apart counted as proof of a packet.

**Fix.** They don't if two more lie three or four bytes on, as the real ones do from a stamp's two slow bytes. A header's fourth byte cannot be 0x47.
Where the next stamp could pass for a packet of a 188-byte feed, a third packet decides. A second tester found that this held only for the very first packet. After a false start in mid-packet, 13 joins of 4,000 among such stamps went on wrongly, and now none does.

**Tests.** `TestAStampIsNotTakenForTheStartOfAPacket` and `TestAFalseStartAmongStampsIsPutRight` in `internal/format/mpegts`.

**Cost.** If two packets in a row have 0x47 as their fifth byte just when the start is being looked for, the first two are lost.
