# HLS players and other viewers who come together overfill a relay

**Found by** an independent recorded check of the core.

**How it shows.** An edge with `egress: 20Mbit/s`, on such a port, has room for 14 viewers of 1 Mbit/s. Fourteen HLS players and 14 library viewers arrive within the same 2 s, and 17 or 18 get in.
With no fault, four to seven of the library viewers then lost groups in each of three runs, for up to 40 s. One to three that had played were dark for the rest of the run. If the library viewers come 25 s later, 14 get in and nobody loses a group.

**Cause.** `Room.AdmitPlayer` counts a new player at once only against other new players. `Room.Admit` sees it as its bytes enter a mean over 12 s, and gives the same room away meanwhile. Nothing takes the excess back.
That sends to players are [not paced](hls-players-count-against-no-limit.md) probably adds to the harm.

**Fix.** Expected players are booked against everybody as soon as bytes beyond the mean show them. Booking them on a request alone would have let [a client that only asks for the index](index-requests-keep-players-out.md) keep all viewers out.

**Test.** `TestHLSPlayersAndViewersWhoComeTogetherShareTheRoom`, in `internal/session/admit`.

**Cost.** For 2 s after a player is admitted, each HLS answer takes the room's lock.
