# HLS players who share a token with `seats` overfill a relay

**Found by** an independent test of recent fixes to HLS and admission.

**How it shows.** An edge has `egress: 60Mbit/s`, on such a port, with five library viewers and three HLS players of 3 Mbit/s. Thirty ordinary players come in 6 s on one token. With one seat all get in, and with four seats 15 do. The library viewers then get 3 to 20 of 20 groups, the earlier players stall for 4 to 7 s, and ffmpeg lacks 30 s of 40. With no `seats`, or on 62320af6, five get in and nobody is harmed.
One client with one seat does the same by fetching a segment in a loop on 16 connections, as it did on 62320af6. Two connections do no harm.

**Cause.** `Handler.admit` lets in every player beyond a token's seats, and `share.take` [leaves their bytes out of the load](one-hls-client-takes-all-the-room.md). Segments that have waited 1 s then go unpaced.

**Test.** None yet. It was seen on real processes.

**Fix.** The cap is undone, so every player counts again. Pacing of segments was undone too: one client's unread requests booked the line, and delayed everybody's segments by 1 s.
