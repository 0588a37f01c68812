# A client behind a balancer waits out a drain

**Found by** a tester of crowded relays, as a lead.

**How it showed.** A viewer or a publisher that knew one address stayed at a draining relay until the drain timed out. It was then disconnected with all the others at once, as by a crash.

**Cause.** Neither dials an address to which it has a connection.

**Fix.** A client that knows no other address dials that one again, with its usual back-off, while the old relay goes on serving it (`move/search.go`, its twin in TypeScript, and `supply/policy.go`). A draining relay refuses new sessions, so a publisher can't replace itself there.

**Tests.** `TestAViewerBehindABalancerLeavesADrainingRelay` and `TestAPublisherBehindABalancerLeavesADrainingRelay` in `client`, and `TestAViewerWithOneAddressDialsItAgainWhenItsRelayDrains`, whose trace the browser's library replays. It was not tried behind a real balancer.

**Cost.** If the address is the relay's own, each such client makes a few handshakes in vain during a drain.
