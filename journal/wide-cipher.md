# Ciphers stay the standard library's

**The problem.** By `perf`, AES-GCM takes 26-33% of a busy edge's CPU. Go's assembly seals at 0.52 cycles a byte, and does not use VAES.

**What was built.** Go 1.26's `simd/archsimd` exposes VAES and carry-less multiplication, so AES-128-GCM can be sealed in 213 lines of plain Go, at 0.28 cycles a byte.
That is 72-76 µs for a group of 750 KB, against 133-142. It matched the standard library at 17,000 lengths.
`crypto/tls` takes no outside cipher, so TLS also needs a record layer of our own. QUIC needs only the cipher.

The patches in [wide-cipher/](wide-cipher) apply in order to c47ae07b, built with `GOEXPERIMENT=simd`.
They ran alternately with it, over loopback, on a shared Xeon virtual machine of 2.9 GHz, where identical runs differ by up to 30%. The viewers had one channel, or eight in the drill.

| Change | Gain in each pair of runs |
|---|---|
| TLS, own records alone (patch 1) | 13%, 25%, 10% |
| TLS, with the wide cipher (1 and 2) | 33%, 53%, 12%, 51%, 24%, 28% |
| WebSocket, both | 9%, 18%, 32% |
| WebTransport, the cipher alone | 10%, 20%, 22% |
| HLS segments on HTTP/1.1, both | 64%, 63%, 59% |
| HLS on HTTP/2, which stays on `crypto/tls` | 15% slower, for no known reason |
| Sealing straight from the shared frames (patch 3) | 1-12% slower than 1 and 2 |

The median that a core admitted on TLS rose from 2,564 to about 3,700, and every promise held.
But more movers came to each core, whose handshakes were no faster: up to 90 froze when a neighbour died, where none had.

**Why it was not taken.** It gains about 30%, but it is unreviewed cryptography behind an experimental flag.
It also brings a second record layer, which does not yet update its keys after many records.
To ship, it would need published test vectors, a fuzzer against the standard library, a check at start-up, and an independent review.

The sending half of such a layer, with the standard cipher, was [taken later](own-records.md).
