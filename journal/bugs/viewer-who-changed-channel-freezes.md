# A viewer who has changed channel freezes in a failover, and a crowd with sound overfills the port

**Found by** a review of viewers' sessions and the transports.

**How it showed.** 93 viewers on 70% of a port each changed channel once. When the sources stalled, 26 to 28 froze. And all 200 of a crowd got in on a channel's sound, and then had its picture on a port for 100.

**Cause.** Any session that had been admitted once counted as a mover. That capped its slot at 500 ms, so its hold was too short, and spared it the slow start.

**Fix.** A later subscription with no start group takes any slot. One of over twice the bitrate of any that the session has had waits for the slow start, and in the session's first 10 s is a newcomer's.

**Tests.** `TestViewersWithSoundKeepTheirMargin` and `TestACrowdWithSoundDoesNotOverfillThePort`, in `internal/session/send`.

**Cost.** A nearly full relay can admit a newcomer's sound and refuse its picture. In that test about 57 got the picture, against 85 of a crowd without sound.
