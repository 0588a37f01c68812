# Two relays answer one segment URL with different bytes

**Found by** a reading of the manual, which stated it as a limit.

This is open, and no relay can mend it.

**How it shows.** One relay has a group from the main source, and another from the standby. Either copy plays, but a cache that joined byte ranges of both would serve neither.

**Why no relay can mend it.** In a partition, each side may reach only one source, so the same number must have either one's bytes. The URL can't name the source, since [hls.js stops on a number that names another URL](../hls.md).
A relay therefore ignores `Range`, and takes each entity tag from the bytes. Only a cache that makes ranges of its own and ignores the tag can mix them.

**Test.** `TestASegmentsURLHasTheSameBytesAtEveryRelay`, in `internal/session/hls`, is expected to fail.
