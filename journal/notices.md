# Notices: what a viewer library needs beyond moq-lite

**Problem.** A library that keeps the promises needs four things that moq-lite does not carry: a group's age, proof that a group is whole
(@moq/net shows a dead connection as a clean end of both track and group), a quick way to tell a silent relay from a late source, and
advice to move. Stock clients must see none of it.

## Where to put it

| Option | Outcome |
|---|---|
| A setup parameter, and new messages on existing streams | The first plan, and the draft's own way. Dropped on reading @moq/net 0.3.4: an application can set no parameter, extra bytes in a message are an error, and so is an unknown stream type. |
| PROBE reports | Reachable from a browser, but only two numbers, for the whole session. |
| A header frame inside each group | Changes the frames that viewers share, and says nothing between groups. |
| A companion track for each track | Works, but doubles the streams, and a session-wide "move" has no home. |
| One reserved track for the session | Chosen. Subscribing is the negotiation, and Go and TypeScript read the same bytes. |

The price is that a notice and its group travel on different streams, and that the two subscriptions race. So a library waits for both,
and the relay vouches again for recent groups when notices are turned on.

## Signs of life

A heartbeat every 100 ms is 250,000 writes a second at 25,000 viewers: nearly four cores at 15 µs each (derived). Instead each notice
promises when the next will come, and the promise falls just after the next group is due in that viewer's slot. In health the group's own
notice keeps it. Only an overdue group costs extra messages, five a second and then half that.

The estimate of "due" errs early, taking the least of the last four lags, since an early guess costs one small write and a late one is
added to the hit. With a fixed 40 ms of grace, signs of life were still 1.3% of the profile at 4,000 viewers with no fault, because late
slots vary more; the grace now grows with the slot. The notice as a write of its own was 7.7%, so it rides in the group's first write.

A promise kept proves only that timers run. So a sign of life also names the relay's newest group and says how long it has had it, which lets a library tell
a [starved relay](client-library.md#the-librarys-own-limit) from a late source. It uses fields that every notice has, so older libraries read it as before.

## Age without wall clocks

An age alone is wrong by the time that it spent in a socket. So each notice has the relay's monotonic clock, and the library bounds the
offset from one round trip. Bytes that waited, or a pause, then show up as age with no further message.

## Drafts and clients

Read: the moq-lite draft, the sources of @moq/net, and parts of the Rust crate moq-net 0.3.18. Mismatches found that way:

- Skipped groups were not accounted for with drop replies. They now are, except on lite-04, where the stock library reads no reply after the first.
- A repeated setup parameter was accepted.
- A standby with another timescale changed the meaning of timestamps under viewers, who learn it once. They are now converted.

The Rust `moq` 0.14.10 still offers lite-05 and -04, so no newer version was added. As source and viewer over WebSocket, WebTransport and QUIC,
in both versions, it passed 360 of 360 video frames. Its export asks for a budget of 500 ms by default, and gets `too long`. Stretching such a budget
silently would break P3, so it needs `--max-age 4s`. That release also renumbered the codes below 64; ours stay as the clients of lite-05's time know them.
