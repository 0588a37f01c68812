# A stock WebSocket session stops after some channel changes

**Found by** a review of viewers' sessions and the transports.

**How it showed.** On a line of 12 Mbit/s and 80 ms, @moq/net got no byte on any stream after 13 to 20 changes. The connection stayed open.

**Cause.** @moq/qmux 0.3.3 drops what was on its way on a stream that it has stopped, and does not count it against the session's window. It raises that window only when
it has counted half. Once half was lost, both ends waited for ever.

**Fix.** The relay notices that a WebSocket client which has stopped a stream leaves it no room, answers a ping, and still gives none 500 ms later. By such a client's own
count over half the window is free, so the relay takes half. The session goes on, and all 30 changes of the first reproduction pass on one connection.

**Test.** `TestAClientThatLosesCountOfStoppedStreamsIsStillSentTo` in `transport/qmux`.

**Cost.** One group is about 600 ms late each time. A WebSocket client that counts rightly, has stopped a stream, and then leaves its whole window unread for
500 ms is sent more than it allowed, and may close the session. Closing it from the relay, the only other cure, would have done that to every stock player.
