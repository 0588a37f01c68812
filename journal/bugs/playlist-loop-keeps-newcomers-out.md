# A client with one seat keeps newcomers out by reloading a playlist

**Found by** an independent test of recent fixes to HLS and admission.

**Open.**

**How it shows.** At an edge with `egress: 60Mbit/s` that carries 25, a client with one seat fetches a playlist in a loop, on one connection. The headroom falls from 0.57 to 0.04. A new HLS player gets 503, and a new library viewer does not play. Current viewers play on. 62320af6 does the same.

**Cause.** `share.take` limits a token by the length of the media that it was sent. A playlist has none, so its bytes count without limit.

**Test.** None yet. It was seen on real processes.
