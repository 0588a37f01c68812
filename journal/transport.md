# Sessions: one interface over four transports

## The problem

A relay holds 25,000 viewers in 32 KB each on TLS, sends each a 750 KB group every 2 s, and must
never finish a group that has gone stale. A prototype had shown where the time goes: whole groups
from one shared buffer in 128 KB writes cost a third of frame-by-frame writes. So the session
layer decides the viewers a core, the memory a viewer and part of P3.

Read: the drafts *Media over QUIC - Lite* and *QMux over WebSocket* in moq-dev/moq, the source of
@moq/qmux 0.3.3, and the stream code of quic-go 0.66 and webtransport-go 0.14. The IETF's QMux
draft was not at hand, so frame types and parameters were checked against @moq/qmux and by running
against moq-relay 0.17.10.

## QMux has no send queue

| Option | Why not, or why |
|---|---|
| A writer goroutine and a queue for each connection | A second stack for each viewer. What is queued has been copied for that viewer and is bounded only by the client's windows. |
| The caller writes to `tls.Conn` with a deadline | A timeout in the middle of a TLS record breaks the connection for good, so one stale group would cost the viewer its session. The reader would also block behind a writer when it answers a ping. |
| **The caller encrypts into a pooled buffer and makes one non-blocking write** | Chosen. TLS never sees an error. What the kernel refuses is kept in a buffer of its own size, a goroutine exists only while that drains, and writers wait with their data still in the shared group. |

These were compared on paper; only the third was built. Since nothing blocks under the lock, one
lock a session is enough. Writers take turns by batch, so audio is not starved by a video group.

An idle session is one goroutine, parked in a read with no buffer: the buffer is taken inside the
poller's callback, once there are bytes. Streams wait through callbacks. WebSocket framing comes
from gobwas/ws, whose functions work on headers alone; a library that owns the connection keeps
its own buffers and writes message by message.

## What can be taken back

Bytes in the kernel cannot. A sender asks how many are unsent (`SIOCOUTQNSD`) and tops that up to
at most 128 KB, whatever the client's windows allow. On a line of 4 Mbit/s that is still 260 ms, and
a FIN behind it would deliver the group that much after its deadline. So a write that had to wait
for the line holds its FIN back until less than 8 KB is unsent.

That does not cover the *viewer's* socket buffer, which can hold several groups for a slow reader.
`WriteConfirmed` puts a QMux ping behind the last byte, and the FIN follows the pong. It costs a
round trip for each group, which is why viewers that check ages themselves are spared it.

## What a relay reads ahead

The windows are sized for long paths, 8 MB a session. A relay stops reading a session while one stream's reader is 64 KB
behind, which leaves the rest in the kernel; see [fanout](fanout.md#round-9-less-between-the-bursts).

## What stock peers do that the letter does not

- Clients offer `qmux-02.moq-lite-05` and the like, never the draft's bare name. All are served.
- @moq/qmux counts bytes that it dropped from its own queue in a reset's final size. They must be
  given back to the session's window, or it shrinks with each reset. So a stopped stream is
  remembered until its end arrives.
- Draft 00 allows one frame a message. Sending one frame a record on every draft serves all three.

## QUIC

- The relay asks for a 5 s idle timeout and pings after 2.3 s of silence, so no keep-alive is needed between 2 s groups.
  A killed relay sends nothing on UDP, and a browser would otherwise wait 14-22 s. One that has restarted resets its
  earlier life's connections. QMux keeps 30 s: TCP reports a crash at once.
- quic-go refuses a connection when 32 wait to be accepted. 256 goroutines wait in `Accept`, and
  each is one more place in that queue. 12,500 connections then joined four cores with no refusal.
- Wrong guess: that finishing a stream after its last write cannot fail. A peer that reads a short
  stream and stops it can get in between, and a benchmark's setup stream failed that way on a busy
  machine. On QMux the two are one frame. `WriteFrames` now treats it as success.

## Handshakes

See [moves](moves.md) for how a crowd of them is queued and bounded.
