# A dead channel's viewers fill every relay that they ask

**Found by** an independent test of crowds.

**How it showed.** Both sources of a channel died, and its 100 viewers came to hold about 260 seats at four edges. Joiners of another channel never played, and its viewers were refused when an edge died.

**Cause.** The library waits at several relays during an outage. Each gave it a seat as a mover, since the track still had its last bitrate.

**Fix.** A subscription with nothing to be sent takes no seat while its track is cut off, unavailable or ended. It may only take its own seat again, so the viewer keeps one, at its own relay, unless the channel has ended. A seat that was sent nothing leaves no booking.

**Tests.** `TestWaitingForADeadChannelTakesNoSeat` in `internal/session/admit`, and `TestADeadChannelsViewersKeepOnlyTheirOwnSeats` in `internal/check/world`.

**Cost.** A viewer who comes during an outage learns that the relay is full only when the channel returns.
