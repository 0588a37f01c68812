# A caption is lost between a reconnect and a crash (open)

**Found by** the sweep with events, at seed 5550040.

**How it shows.** A lone source that sends whole groups reconnects, and sends a caption 0.1 s later. Its ingress loses power 0.3 s after that. The caption never comes.

**Cause**, by reading. A new connection's events wait for its first media, which shows whether it is late. Up to the crash, this source has sent just what [one that returns late](captions-of-a-late-source-pass-for-fresh.md) would, and that one's caption must not be served.

**Test.** `TestACaptionComesThoughItsIngressDiesJustAfterAReconnect` in `internal/check/sim` is marked as expected to fail.
