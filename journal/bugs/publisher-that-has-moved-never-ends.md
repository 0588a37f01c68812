# A publisher that has moved does not end its channel

**Found by** a tester of the client libraries.

**How it showed.** A publisher's line went silent, it moved, and 9 s later it finished. `Close` returned nil, but viewers got `unavailable`.

**Cause.** The first ingress held the dead connection as a live source for up to 30 s, and then called it lost.

**Fix.** Routing already takes one name at two ingresses for one source. So a finish covers a connection of that name which has brought nothing since the finished one came, and the older one's loss within 40 s counts as a finish.

**Tests.** `TestASourceThatHasMovedStillEndsTheChannel` in `internal/core`; `TestEveryRelayTellsALossFromAFinish` in `internal/core/route`.

**Cost.** Two encoders that share a name can be taken for one that moved, so give each its own. A viewer who joins after the finish, before the dead connection is gone, gets `unavailable`.
