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

**Left.** The drill restores it without a limit, though not across a new subscription or after a flaw. Its one find was not traced, and did not repeat.
