# A relay that drained, and is back beyond a cut, is not missed

**Found by** an independent recorded check.

**How it shows.** The standby finishes, and its relay drains. That relay restarts while it is cut off, and the standby starts there again. The main source then finishes, and its viewers get `ended` (P4). If the relay was killed instead, they get `unavailable`.

**Cause.** A relay that drained does not count as missing, so that channels can end during maintenance. The others get the same messages whether it stays down or restarts beyond a cut.

**Open.** Any rule at the relays is wrong in one of those two histories, as with [a source that they never heard of](ended-while-an-unknown-source-is-live-beyond-a-cut.md). `TestAChannelDoesNotEndWhileARelayThatDrainedIsBackBeyondACut` in `internal/core` is expected to fail.
