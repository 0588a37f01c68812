# Packets, on links and to viewers

On many machines the limit was packets, not cores or bytes: about 35,000 a second a machine. The groups were thin, 60 frames
in 5 KB, and the network's packets could be as large as a group. So whatever is sent besides the media decides the count.

All counts are from `tcpdump` on the loopback of a network namespace with that packet size, over 30 s of a drill without faults.

## Links

The first guess was that viewers made nearly all the packets. But a link with 400 thin channels wrote whenever it had 1,200
bytes or a group ended, and a gateway has a dozen such links.

| Packets a second, both ways, acknowledgements included | Before | At most one write in 5 ms |
|---|---|---|
| The thin lane, 400 channels and their standbys' reports | 1,255, 1,429 | 280, 308 |
| The control lane | 34 | 31-34 |
| An idle link, both lanes | 60 | 60 |

Spacing the writes, instead of lingering longer, leaves a quiet lane as quick as before: the first message after a pause does not wait.
A group's end can now be 5 ms later on each busy hop. Faults and full writes ignore the spacing, and so do the wide lanes, whose frames fill packets anyway.
With packets of 1,500 bytes the same lane needs 730 a second for its bytes alone, so the gain there is smaller.

Heartbeats were left alone. They are how a silent link is noticed in 300 ms, and 60 packets a link is under 3% of the limit even at a gateway.

## Viewers

| Packets a group, to and from the viewer | Before | After | Floor |
|---|---|---|---|
| TLS, our library | 1.16, 1.34 | the same | 1, 1 |
| TLS, a stock client | 1.9, 2.9 | the same | |
| QUIC | 7, 3 | 4.2, 1.2 | 4, 1 |

quic-go makes no packet larger than 1,452 bytes, hence the four. Two of the other three were plain waste. The viewer returned each
stream's credit in a packet of its own, which the relay acknowledged; credit now returns for 16 streams at a time. And the FIN
always left after the last data, because a write returns only when that has been packed. Probes for the path's MTU end in the first second.

The third was the keep-alive, one packet each way. It now comes after 2.3 s, so never between 2 s groups. That has a price: quic-go holds
it to half the idle timeout, and a listener has one timeout for all its clients, so a stock browser notices a dead relay after 5 s instead of 3.

What stays, and why:

- **On TLS, a ping every 15 s and a clock probe every 30 s**, three packets each. A keep-alive that needs no answer would save 4%, by calculation.
  Dropping the pings needs an idle timeout of over a minute, for which a viewer that has vanished would keep its place.
- **A stock client's round trip before each FIN**, which is what keeps a slow reader within its budget.

## Sources

A source costs 56 packets a second: 30 frames, 16 acknowledgements, and 10 for the probe by which it notices a dead ingress.
So 400 sources on one relay are 22,000 packets a second before it has a viewer.
