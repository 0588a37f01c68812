# HLS players who share a token with `seats` overfill a relay

**Found by** an independent test of recent fixes to HLS and admission. It came with [one of them](one-hls-client-takes-all-the-room.md), and never was in a release.

**How it showed.** An edge had `egress: 60Mbit/s`, on such a port, with five library viewers and three HLS players of 3 Mbit/s. Thirty ordinary players came in 6 s on one token. With one seat all got in, and with four seats 15 did.
The library viewers then got 3 to 20 of 20 groups, the earlier players stalled for 4 to 7 s, and ffmpeg lacked 30 s of 40. With no `seats`, five got in and nobody was harmed.

**Cause.** A token counted as no more players than it had seats. The rest were let in, and their bytes were left out of the load.

**Fix.** That cap is undone, so every player counts, whatever its token.

**Test.** `TestTheReloadsOfACrowdOnOneConnectionAllCount`, in `internal/session/hls`, has a crowd's bytes count. Nothing in HLS reads `seats`.

**Cost.** One client can again [keep newcomers out](one-hls-client-takes-all-the-room.md), whatever its `seats`.
