# A cheaper burst, and one measure of room

All real-time figures here come from a machine whose other cores were busy, and are single runs unless they say otherwise.

## Thin groups

With `egress` set, a 5 KB group was three writes and a held end. One edge on four cores, with 12,000 such viewers, 36% on QUIC, and 360 Mbit/s:

| Groups in one write, until their burst takes | Packets a group, out and in | Send window |
|---|---|---|
| 0.4 s, and two writes for the rest | 2.75 and 1.68 | 0.87 s |
| 0.1 s | 2.93 and 1.86 | 0.69 s |

The second was kept. On real machines two writes then left the port no lull, and made a failover send resets and second copies. So groups now stay whole while the port can carry their burst, or the cores are the fuller.

That rule first left out the other channels that overtake a burst. In the scaled region it counted under 0.8 s for a burst whose last groups came 1 s late, and a drained gateway's viewers took the edges past P2's limit.

| What is cut | `gateway drains`, seeds 0 to 3 | Raw lateness at seed 0, p99 |
|---|---|---|
| Nothing, until the burst alone takes 0.8 s | All four breach P2 | 865 ms, before [send-order](send-order.md) |
| Every track, once more falls due in 0.9 s than the port can send | Three keep a newcomer out, at seed 0 from a gateway. The further headers probably filled it. | 595 ms |
| **Only the tracks that make the burst, then (chosen)** | All hold | 635 ms |

The first rule stays beside it, or a lone burst would have newcomers refused before it was cut. 

On [real machines](region.md) that rule was wrong. Every run whose groups were cut collapsed when the sources died (F, J, K, M and N), and no run of whole groups did (G, H and L). K and L had the same machines.
A cut group needs a third more packets all the time. At a failover the port sends 1.6 groups for each viewer, whose player is used to a burst half as long.

| Tried | Result |
|---|---|
| Cut only at a burst of 1.1 s, which is 29,000 viewers | Slow relays handed their viewers on, so the others reached that (M) |
| The reset goes in the second copy's packet, and QUIC probes later | Kept. It did not prevent M or N. |
| Never cut a thin group | Not run. A small port would then be under half used, and the tests of a pair that takes its twin's viewers rely on the cut. |
| **Never on a port with the bits for 10,000 of them a second (chosen)** | Such a port is at most half filled by aligned thin channels |

Before these changes, the run on one edge admitted only 8,700 of its viewers, since newcomers' handshakes gave way to batches, of which some were always waiting. They now give way only to whole groups.
Dropping their limit on the cores was a mistake: on real machines parking took the cores from late groups. It is back, from 250 ms later than the bursts usually are.

## Garbage collection

A collection cost 1.2 core-seconds for 300 MB, and its assists were as long as its own work. Each goroutine that allocates during one first marks 64 KB at least, whatever the goal, so thousands of connections stand still.
Go has no setting for that. A lull also followed the batches, which put a collection just before the real burst.

| Change | Result in the run above |
|---|---|
| A lull follows only whole groups, and the runtime's goal is raised while there are lulls or a crowd | Collections every 20 s, not 9, and under 6 ms of assists in place of 570 or more |
| A heap that is dear to collect waits for eight times what is scanned | Rarer still. But on real machines with quic-go each one still lasted 2-3 s and tipped its relay, and fresh pages took 10-20% of the CPU in a collapse. |

## Joins

`bench/moves -viewers 1500 -rounds 1`, three alternating runs, in µs of the relay's CPU:

| | TLS | QUIC |
|---|---|---|
| Before | 829-1,004 | 1,687-1,977 |
| No collection in a crowd | 759-886 | 1,625-2,070 |
| And a ticket (`-resume`) | 597-821 | 1,307-1,465 |

That is a quarter, not a half. The profile is flat: the token's signature is 9% on TLS, and the certificate's 9%. Tickets help only a second connection, and only between relays with one certificate, since crypto/tls checks the name.

**A pass** came later, and was [taken out again](bugs/removed-relay-can-still-make-passes.md). A viewer's relay vouches for its token's signature, under a secret that only its site hears. The pass rides in the word that both libraries already repeat to a successor, so neither changed.
Its price is that any relay of a site can let a viewer in at its neighbours, and that session outlasts the relay's removal.
The token was 17% of a resumed connection's profile by then. Three alternating runs on a busy machine, in µs:

| | TLS | QUIC |
|---|---|---|
| A first connection | 616-768 | 791-960 |
| With a ticket | 630-807 | 792-885 |
| And a pass | 574-678 | 693-753 |

That is still not half. What is left is flat: the handshake has a third, and system calls a sixth. `crypto/tls` cannot resume without a key exchange.

## Refused stock viewers

One core had 1,300 library viewers of 3 Mbit/s, and 2,000 stock viewers then asked on QUIC.

| Tried | Result |
|---|---|
| Their handshakes get only the cores' spare time while most are refused | One run of three held. In two, 310 and 749 viewers went without, and up to 1,400 dials a second failed. Removed. |
| A session's next refusal waits 3 s | Kept. Refusals fell by about two thirds. In three pairs 8 to 348 viewers froze, against 11 to 1,288, but all six runs breached P2 and P4. |

A library newcomer's wait now grows to 6 s while nobody gets in. `fanout/port-crowd.yaml` has 3,300 to 3,500 refusals in `bench/world`. Real runs had 11,500 before, and 1,900 at ae1f77f5.

## No trial withholds groups

Without `egress`, a relay whose viewers all lost their groups sent some of them none, to see whether the rest then played. That kept healed lines dark for 14 s, and took a shared line for the port. It is deleted.
The cost is that [a small port which a crowd has overfilled](bugs/overfilled-port-never-recovers.md) stays so until viewers leave, unless `egress` is set.

The other ways of finding a port moved to `core/egress` unchanged. With `egress` set they run only below it.

## What a core admits

`scenarios/fanout/capacity.yaml` ran on the loopback of twelve machines of 8 cores, once each. Figures are the most viewers, with the seconds that the host stole in brackets. They include 130 movers on QUIC, and 400 on TLS.

| Build | Viewers | Harm |
|---|---|---|
| TLS, 2 cores | 4,140 (0), 3,806 (1), 2,627 (74) | In the last, 2 froze and 50 skipped. |
| QUIC, 1 core | 1,077 (1), 891 (3), 689 (30) | None |
| The same without `unordered` | 1,001 (6), 1,079 (14), 1,167 (17) | 4, 1 and 0 froze. |
| And without `Pack` | 1,722 (0), 1,072 (39), 1,099 (80) | The last breached P2 and P4. |

The hosts differ more than the builds, so both limits stay. On TLS the cipher takes 33% of the CPU, the kernel 37%, and all copies 7%, so removing a copy would not reach 2,000 a core.
