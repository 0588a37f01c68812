# An outage gives away the room of HLS players

**Found by** an independent recorded check of the core.

**Open.**

**How it shows.** An edge with `egress: 20Mbit/s`, on such a port, is full with ten HLS players of one channel and four library viewers of another, each of 1 Mbit/s. The players' lone source is down for 15 s, and the edge admits ten more library viewers.
When the source returns, the load is 24 Mbit/s. In three runs, one with twelve players, 9 to 11 of the 14 library viewers lost groups, though the fault was not in their channel (P2). Six to eight lost their connections, were refused, and were still dark when the run ended, up to 49 s later. The HLS players fell behind.
With no outage nobody loses a group.

**Cause.** `Room.readPlayers` counts players by the bytes of the last 12 s. In an outage they fetch only playlists, so their room seems free. They then resume with no test of admission. Other viewers keep their seats while they wait.
`Room.Rebook` does not count the returning load as growth either, so `Review` does not take the excess back from the newest viewers.

**Test.** `TestHLSPlayersKeepTheirRoomThroughAnOutage`, in `internal/session/admit`, is expected to fail.
