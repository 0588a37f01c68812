# One feed too many closes a gateway's link, for every channel

**Found by** a second review of the transports and HLS.

**How it showed.** Viewers at four edges asked for tracks that don't exist, and no session or edge passed a limit. The gateway's upstream closed the link with "more than 250000 feeds on one link", and again when it reopened.

**Cause.** Only the receiving end knew the limit, and it took the request for a fault of the peer.

**Fix.** The asking end keeps to the limit. The oldest feed that has brought nothing gives way to a new one. If there is none, the new one is reported `Broken`, so that its edge tries another path, and is opened when there is room.

**Test.** `TestAFullLinkIsAskedForNoMore` in `internal/core/feed`.

**Cost.** Each shard has an equal part of the limit, so that they need share nothing. A gateway that is not upgraded still loses its link.
