# A stock viewer on TLS seems to get groups out of order

**Found by** an independent, recorded check, and once by a drill. The machine was overloaded both times.

**Tried.** 150 stock viewers on TLS each watched two pairs, with groups of 0.2 and 1 s, for 90 s. A third took streams, and half had a budget of 15 s.
The relays, the main sources and the viewers' own process were paused at random for up to 1.2 s, twice in a row each time. Each stream's reader noted when it finished, and the connection's one parser numbered the FINs as they came.

| Of 79,791 groups | Out of order |
|---|---|
| On the wire | 0 |
| By their readers | 2,064 |
| By their readers, and over 300 ms apart | 38 |

**Cause.** Each stream has its own goroutine, and those run in any order. The recorded check restores the wire's order only within 300 ms, so the last row is enough to explain its find.

## A group 88 s old, in a region of 300,000

A drill on real machines reported group 1000113 after 1000156, at an age of 88 s. The viewer's process had stalled for 2.8 s when 1000113 was due. Readers that race cannot explain 86 s, so a FIN that the relay sent late was suspected.

**The record refutes that.** By its own age, 1000113 began at 226.096 s. So 1000156 began at 312.096 s and ended 2 s later. Yet it is recorded as delivered, whole, at 312.476 s. So is each group before it: one period before it existed. The "delivery" of 1000113, at 314.550 s, is when 1000156 really came.

**Cause.** The drill restores the wire's order from each FIN's place on its connection, and swaps the times with the groups. It stopped at a new subscription, since a new connection counts anew. But the stalled viewer lost its connection, and the reader of 1000113 ran only after the viewer had subscribed again.
Its place on the old connection, about 90, was then compared with places 2, 3, 4 and so on of the new one. Every later group was moved ahead of it, and took its time, until the run ended. The drill's first sighting, on an overloaded machine, fits this too, though its record is gone.

**Fix.** The drill's stock viewer subscribes again only when its readers have ended, as a client with one thread would. No group is dropped from the record, and the judge is unchanged.

**Test.** `TestALateReaderOfALostConnectionMovesNoLaterGroup`. Without the fix it records the groups 2, 3, 4 and 1, with the same impossible times.
