# Recovering from overload

## The problem

After [errands.md](errands.md), a site that was forced into overload took 20 s or more to recover, and relays that had no fault went dark meanwhile. The target is 99% of the earlier viewers within 10 s, and all within 30 s.

## How it was measured

`bench/world` ran six relays of 600 thin viewers, a fortieth of `region.yaml`'s, each with a fifth of a core and 2,500 packets a second each way. The libraries space their dials by the size of the crowd,
so a private build scaled that count up 40 times, and scaled the relay's fixed limits to match. Each figure is one seed. `bench/packet-drill` showed the same collapse, but the machine was too busy for a valid run.

## Each change, in the order made

Viewers playing, of 3,600: the fewest at any time, and 10 s after the end.

| Change | Half pause for 10 s | With a gateway among them | Half pause for 2.5 s | All pause for 4 s | Twice what fits |
|---|---|---|---|---|---|
| None | 0; 3,449 | | | | |
| A successor paces its alarms | 10; 3,282 | | | | |
| Spares for which there is no room are told when to ask, and a crowd then leaves the whole site alone | 1,819; 3,592 | 21; 3,256 | | 0; 2,585 | 2; 3,192 |
| A dark crowd dials one more relay of its site, not four. A refused newcomer stops going round its list. Movers are asked back within 7 s, not 30. | 1,895; 3,598 | 286; 3,438 | | 0; 2,534 | 3,600 throughout |
| A storm in which no groups go out counts as late. A refused dial counts as a try. | 1,942; 3,597 | 1,437; 3,598 | 485; 593 | 0; 2,964 | 3,600 throughout |
| Relays that drop out of a referral are not taken for another site's | | | 1,435; 3,597 | | |
| Movers beyond the first eighth are taken to 86% of the port, not 92% | | | 2,312; 3,600 | 0; 2,897 | |
| A swamped relay refuses a spare's request at once, in one packet | 1,742; 3,598 | | 1,960; 3,599 | 0; 3,562 | |

## What failed, or gained little

| Tried | Result |
|---|---|
| Signs of life every 3 s at most, not 1.5 | Under 2 s sooner in each of four pairs. Left out. |
| A quarter of the cores for movers' handshakes while groups are late, not a sixteenth | No change |
| Refusing movers from 0.8 s of lag, and giving a storm no excuse | Worse: 1,638 at the lowest in place of 2,312 |
| Refusing spares early only for fullness | No gain. It comes from a woken relay's refusing them while it is cut off, before each viewer has two seats. |
| Keeping QUIC sessions through a pause of under 5 s | When all pause, 3,573 after 10 s in place of 3,020. Left out, since its cost when one relay pauses was not measured. |

## What is left

- The survivors' own viewers still freeze or skip in the first seconds.
- When all relays pause, about 20 viewers stay out for over 30 s. [One cause has been fixed](bugs/viewers-who-left-during-a-pause-keep-their-seats.md).
- A refused handshake is still answered. On QUIC silence would cost more packets, as the client repeats its first. On TCP, dropping a SYN would drop peers' too.

## The pace follows the links and the host's drops

On real machines a gateway sent 1.18 Gbit/s at a pace of 0.95, since its links fetched second copies and counted only as an average. Its device dropped packets for seconds, links' too, whatever their priority.
`room/glance.go` now takes both off the pace every 20 ms. In the world above, with its cards' drops passed to the relays, the result is mixed. These runs also keep thin groups whole, unlike those above.

| | Half pause for 2.5 s | Another seed | Half pause for 10 s |
|---|---|---|---|
| Without it | 576; 3,559 | 2,168; 3,600 | 1,828; 3,587 |
| With it | 1,043; 3,581 | 761; 3,582 | 1,959; 3,590 |

That world discounts links' packets, so it can't show the gateway's case. In two runs with it, 6 and 9 viewers were still out 28 s after a pause of 10 s, where runs without the drops had none.
