# A relay whose peers all dial it is ready before it has a link

**Found by** an independent test of the operator's tools.

**How it shows.** Link `a` to `b` and `c`, which have no `address`, and publish at `b`. Stop `a` for 11 s, and start it.
`/readyz` is 200 within 0.1 s, while both links are down. The runbook promises that only once it has caught up, or has found no other relay for 3 s. A balancer or a rolling restart goes on too soon.

**Cause.** `Relay.Ready` takes a relay for alone if it has no peer to dial. It does not count those that the mesh file says will dial it.

**Fix.** The relay is told whether any peer will dial it. If so, it waits for a link or for 3 s, like any other.

**Test.** `TestARelayWhosePeersOnlyDialWaitsForThemBeforeItIsReady` in `test/e2e`.
