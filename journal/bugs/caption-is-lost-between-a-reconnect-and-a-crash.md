# A caption is lost between a reconnect and a crash

**Found by** the sweep with events, at seed 5550040.

**How it showed.** A lone source reconnects, and sends a caption or a cue. Its first group of pictures reaches viewers, and its ingress then loses power. The caption never came.

**Cause.** A new connection's events waited for its first media, and then 0.2 s more, for edges to say whether that was late. The pictures did not wait.

**Fix.** When a group of media goes out on time, the events that waited go ahead of it (`releaseEvents` in `core/ingress`). The source's beat goes first, so an edge can still charge them with the lateness of [a source that returns late](captions-of-a-late-source-pass-for-fresh.md).

**Test.** `TestACaptionComesThoughItsIngressDiesJustAfterAReconnect` and `TestACueComesThoughItsIngressDiesJustAfterARestart` in `internal/check/sim`.

**Cost.** An edge that doesn't watch the pictures no longer has another edge's word, in those 0.2 s, that a new standby trails its dead partner.
