# Frame rates that fall or differ are misdated behind relays of version 3

**Found by** the developer who fixed [frame rates](change-of-frame-rate-misdates-groups.md).

**How it shows.** As in the last release. If neither ingress of a pair is upgraded, and the standby sends one picture in 2 s, viewers skip 10 groups when main dies. It ends when the upgrade does.

**Cause.** A relay of protocol version 3 neither reports a cover nor passes one on.

**Test.** `TestASlateIsDatedLikeMainWhenNeitherIngressGivesACover` in `internal/core`, expected to fail.

**Tried.** An edge [uses a cover from any path](second-path-through-an-older-relay-hides-the-cover.md), and one source's is enough for such a pair. With none it could only guess from the gaps between frames.

## Closed

Relays no longer link with protocol 3, so every report has a cover. The test went with that protocol.
