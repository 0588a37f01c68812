# On QUIC, a source's clean exit becomes a loss

**Found by** a review of viewers' sessions and the transports.

**How it showed.** A stock publisher's first group overtook its first reply. When it finished, viewers got `unavailable` in place of `ended`.

**Cause.** The relay waits for the reply with `WhenReadable`, which on QUIC is itself a read. When a group came first it went on to read the stream too, and the two readers split the reply between them.

**Fix.** A QUIC stream's reads take a lock.

**Test.** `TestAGroupMayOvertakeTheFirstReply` in `internal/session`.

**Cost.** An uncontended lock for each read.
