# Redialling a peer

**Problem.** 32 idle relays, each listing all the others, were started on two cores. After 40 s, 8 of 496 links were up. Each dialler began an attempt
of six TLS handshakes every 150-450 ms, went on even when the peer had dialled a link meanwhile, and gave up on each attempt after 3 s. Once handshakes
queued for longer than that, all of the work was thrown away, for ever.

| Option | Verdict |
|---|---|
| Exponential back-off alone | A healed path must count within 3 s, so the interval can't pass about a second. That cuts the load to a third, and still throws it away. |
| A limit on the links that a relay sets up at once | Only bounds what it dials. A gateway is mostly dialled. On long paths it also makes a start slow. |
| **Race only the control connection; one attempt at a time beyond it; more patience after each timeout; stop when the peer has linked** | All 496 links in 18 s. An attempt costs one handshake until the peer has shown that it can answer. |

A gateway with a quarter of a core, started among 60 peers that were dialling it, had all its links in 2 s, against 10 s before.

Attempts that reach nobody cost a peer nothing, so they keep the short interval for 10 s: a brief cut still heals within a second.

`/readyz` said ready after 3 s without a link, for the sake of a mesh's first relay. Now those 3 s count only while no peer answers. A bare TCP
connection that closes again is no answer, since a container's port proxy takes connections with nothing behind it.

## An attempt that waits in the peer's queue

One run in about 30 of `TestBusyRelayGetsAllItsLinks` ended with 17 of 20 links. Twenty peers that each tried once a second offered more than the 17 handshakes a second that its gateway
can do, since attempts went on while an earlier one sat in the gateway's queue. Making no attempt while one has reached the peer passed too, but a machine that loses power just after accepting would then
hold the dialler for the whole handshake's limit. So such an attempt earns the longest interval, 1.5 s, which is already the worst case for a healed path. 40 runs in a row then passed.
