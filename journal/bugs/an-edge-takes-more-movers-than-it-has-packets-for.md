# An edge takes more movers than it has packets for

**Found by** an independent test of overload.

**How it showed.** One edge of three was down for 5 s, and the site was still short of viewers 40 s later.

**Cause.** Admission counted bits and cores, and thin groups and playlists are mostly packets.

**Fix.** In part. Admission counts packets, once a queue has shown the port's limit. The site now climbs out, but in 15 to 33 s. [The valve](../valve.md#why-it-is-not-yet-10-s) has what was tried.

**Tests.** `packets_test.go` in `core/room`. `TestSuchASiteIsBackWithinTenSecondsOfARestart` is marked.

**Cost.** For two minutes after queues have stood for a second, newcomers may fill only 77% of the packets that were carried then. No seats otherwise.
