# QUIC viewers who go silent take a relay past its memory

**Found by** a tester who stopped the process of 200 viewers of 3 Mbit/s.

**Cause.** Each packet is kept until it is acknowledged, and a fast path's window is megabytes. So each viewer was sent all its groups until the idle timeout.

**Fix.** A peer that has acknowledged nothing for 250 ms and four round trips is sent nothing beyond the initial window. It holds about one write: a batch, or a stock viewer's group.

| The relay's peak memory, in one run each | Before they stop | After, without the fix | With it |
|---|---|---|---|
| Our library | 166-175 MB | 550 MB | 218 MB |
| Stock viewers | 187-189 MB | 399 MB | 264 MB |

**Test.** `TestASilentPeerIsSentNoMoreUntilItAnswers`, in `internal/transport/bbr`.
