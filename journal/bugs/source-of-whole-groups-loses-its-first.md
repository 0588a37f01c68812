# An undeclared source that sent whole groups at once lost its first

**Found by** the tester who made the last check of the promises, and by seed 950093883 of the simulator. The fix for [a stalled source's opening group](stalled-source-opens-with-an-old-group.md) caused it. It was never released.

**How it showed.** A lone source restarted. Its first group was dropped, and a stock joiner got `unavailable` before the next. With a pair and no fault, one joiner missed the programme's first group and started after about 4 s.

**Cause.** A group that comes whole, with nothing after it, may be a stalled source's last. Its frames don't tell it from a new one.

**Fix.** A source answers a subscription with its latest group at once. So one that has read the request, answers pings and sends nothing has no group, and the one that it sends next is new.
The session pings a source until a subscription's first group (`session/source/awaited.go`). The group counts as new if a ping that was sent 150 ms or more after the request, and under 0.6 s before the group, was answered.
The ingress then doesn't hold it, and tells edges with the flag *awaited*.

**Tests.** `TestAHealthySourceOfWholeGroupsIsServedFromItsFirst` in `internal/core`, `TestASourceOfWholeGroupsIsServedFromItsFirstAfterARenumbering` in `internal/check/sim`,
and `TestAGroupThatARunningSourceSendsLongAfterTheRequestIsNew` and `TestAGroupThatAStalledUplinkHeldUpIsNotNew` in `internal/session`.
`TestPromises` with `-faults -seed 81733` failed in `odd-reconnects`, `odd-last-source-lags` and `odd-both-stall`, and now passes.

**Cost.** Up to five pings a second to a session while a track that it was asked for has yet to bring a group. A group that comes within about 0.4 s of the request is still passed over, so that viewer starts within a period and 0.4 s. So is the first of a source that answers no pings, and that case of the first test is marked as expected to fail.
With a round trip of over about 0.3 s the answers may be too old to count. A QUIC source that takes no datagrams can't be pinged, and is taken to have answered.

**Considered.** Believing any group that comes long after the request. A stalled uplink holds an old group up for just as long.

**Since each track has [one clock](../one-clock.md).** No declaration but a birth says when such a group was made, so it stays open for a source that answers no pings. With a catalog or a line-up the track is asked for as its source connects, so a later viewer doesn't meet it.
