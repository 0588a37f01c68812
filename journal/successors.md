# Take the handshake out of the move

## The problem

When a relay of 25,000 viewers dies, their handshakes need about 37 core-seconds within half a second. The neighbours' bursts then run late, their own viewers dial too, and the region goes dark.
[One gate for retries](retry-gate.md) and [rationing](errands.md) made that less bad, but on twelve real relays one crash still left a third of 300,000 viewers playing 10 s later.

[Spare connections](spares.md) were the known cure, and had been [withdrawn at this density](site.md#spares-lose-at-full-density). On TCP they took files that viewers needed, on QUIC each cost a keep-alive every 2.3 s,
and each viewer dialled when it saw fit.

## The design

docs/moves.md describes it. These were the choices.

| Question | Chosen | Not chosen |
|---|---|---|
| Who paces parking? | The successor states a rate, less its newcomers', and each neighbour takes an equal part. Evening out is paced by the same code. | A timer in each viewer can't know of newcomers. It remains only for a viewer that can use no neighbour. |
| Who notices a dead successor? | The viewer's own relay, which hears the site's alarm and remembers whom it sent there. | The viewer would take up to 25 s on QUIC. |
| How does quic-go give one connection a long idle timeout? | The socket's reader already opens first packets for their purpose. It notes the address, which `Config.GetConfigForClient` is shown. | A long timeout for all would slow a stock client's noticing of a dead relay. |
| Who sends the keep-alive? | The viewer, as its question for the clock, which also renews a NAT's mapping. | |
| When does a TLS viewer park on QUIC? | When spares on TCP hold half the files, divided by the number of relays that they stand by for. | A flat 5% came first. The survivor of a pair would then have had to carry nearly all of its twin's viewers on QUIC. |
| How does it get back to TLS? | By a planned move within the same relay, which keeps its new successor. | Moving on to a third relay and keeping the QUIC connection as the spare saves a handshake, but needs a message to change whom a spare stands by for. |
| Does lateness send a crowd to its successors? | Yes, after 0.6 s, since that takes no handshake. | Waiting longer the larger the crowd; see below. |

## What it gives

In [the world](world.md), one seed each, with the earlier library and the new one on the same relays. Hits are p50 / max in ms, for the viewers of the relay that fails. Nobody froze or skipped.

| `scenarios/successors/` | Fault | Before | With successors |
|---|---|---|---|
| `few-files` | Crash; pause | 0 / 248; 247 / 252 | 0 / 2; 0 / 145 |
| `real-bitrate` | Crash; pause | 0 / 245; 123 / 254 | 0 / 0; 0 / 195 |
| `no-udp` | Pause | 247 / 255 | 0 / 153 |
| `restarted` | Pause | 248 / 253 | 193 / 250 |
| `failed` | Two pause | 250 / 454 | 143 / 254 |
| `gateways` | Both pause | 295 / 486 | 67 / 444 |
| `nat` | Pause | 248 / 252 | 246 / 250 |
| `alone`, which had spares before | Pause | 340 / 342 | 355 / 358 |
| `pair`, likewise | Crash; pause | 375 / 624; 355 / 823 | 355 / 596; 360 / 782 |

The scenarios of `lines/` have no site, and were alike but for the draw of lost packets: the worst hits of `lossy-move` were 719 and 776 ms, and of `lossy` 482 and 663.

`faults/site-moves.yaml` ran on eight cores of a busy machine, three times each with 2a768fc0 and with successors, in turn. Two of the former runs were void.
The pause's worst hit was 600 ms before, and 256, 255 and 190 after. The drain's was 175 before, and **118, 342 and 495** after, which was not traced. A relay's peak memory rose from 141 MB to 207 to 241, partly as collections are now put off.

On twelve real relays of 25,000 viewers, an edge's crash once cost no skip, and froze 1,758 of its own viewers and 2 others. About 30% of the site had no spare then, after earlier trouble.
**That run and three others collapsed for other reasons,** which follow. With all the changes below and others, the next run did not: 50 groups were skipped and 2,584 viewers froze through three faults. [scale.md](scale.md) has the region's runs.

## What failed

| First version | What happened | Now |
|---|---|---|
| 150 handshakes a second for each core, less the newcomers' | On real machines a spare on quic-go cost about 4 ms, with its collections and fresh pages. Relays ran at 5 to 6 of 8 cores while viewers joined, and the region collapsed at 44 s with no fault. | The rate falls with the measured use of the cores, and with the run queue. |
| Newcomers are sent on to any relay that has a tenth fewer, as before | Up to 5,000 dials a second failed. The whole site's newcomers were going to one relay. | They are paced too. The next run had almost none fail until a relay was late. |
| Every neighbour is a successor | A gateway's collection took 2.5 s, and made every edge late. | A large site's gateways take no spares. |
| Spares on quic-go at all | Each collection took 2 to 3 s and emptied its relay. Three at once collapsed the region. | With the relay's own QUIC server, everybody had parked by 55 s at 3 cores, and collections took under 0.8 s. |
| A relay that says it is cut off is left at once | When the gateways' ports overflowed, every edge lacked its groups, and all their viewers asked their successors. An edge then sent 138,000 small packets a second. | Without the successor's alarm a crowd takes the cut for the site's. Signs of life are paced, since those that are lost send their viewers away. |
| A spare that is silent or refuses is closed | Spares fell from 13,000 to 2,500 a relay just when they were needed. | A crowd keeps them. |
| All park again within a second of a small site's fault | On eight shared cores, other viewers' hit rose to 300 to 400 ms. | It is spread over at least 8 s. |
| The successor is given 200 ms before any dial | Behind a NAT that had forgotten the spare, the hit rose from 252 to 447 ms. | Under 500 viewers, one that has raised no alarm is not waited for. |
| A late relay's crowd waits 1 ms more for each 15 viewers | A relay at half speed froze 720 of its 3,107 viewers. Without the wait it froze 93, and 39 elsewhere. | No wait. |
| A drain asks a viewer every 120 µs | In the scaled region one viewer froze, probably for packets lost at the port. | Each also takes the port's time for 12 packets. |

Several of these changes reached the real machines together, so their separate gains there are not known. The handing over of viewers by a saturated relay has only its unit tests: in the world, all left a relay at half speed within 4 s.

## What could not be deleted

The room to move went, with `others=`, the hello for viewers who are alone, and the limit on spares by density. The policy was meant to shrink to 1,800 lines of Go, and grew from 2,531 to 2,724.
Viewers with no successor remain: in sites of one relay, with a list in its own order, and for some seconds after each move. Switching off each older mechanism broke a test of such a viewer:

| Off | What breaks |
|---|---|
| Asking when bytes stop | A death shows only when the group is due. A viewer with a successor in its site no longer asks. |
| The stalled whole group | A joiner stays with a relay that froze in mid-group. |
| The overdue group, and distrust of late signs | A starved relay is not left. |
| Check-ups | A viewer on a modest line resumes late. |
| The jam | A narrow line fills with copies. |
| Waves of dials | Another site is not reached before `unavailable`. |
| Dialling in the order in which groups are due | A crowd with no spares dials all at once. |
| A crowd's extra patience with silence | Lateness starts handshakes. |
| Learning how late a relay speaks | No test of the policy. It was kept, as it was not tried in drills. |

## Open

- A viewer can't tell its relay's lateness from the failure of its own path or of the whole site, so it needs one sign of life within 2.6 s of its last group. A relay that can send neither loses all its viewers at once.
- A NAT that forgets a flow in under 25 s blocks the alarm. Its viewer moves as if it had no spare.
- A viewer that has moved to its spare has none for 2 to 10 s.

## After a planned move

In the region's run Z, 38 viewers of a paused gateway froze. Each asked elsewhere 2.6 s after its last group, which is the limit of a viewer that hears no alarm. The gateway had been gaining 800 viewers a second,
and the site had 2,300 fewer spares than 5 s before. Several of the stories show such a move just before. So they had most likely not yet been given a new successor, and any spare still stood by for their old relay.

A viewer now tells its spare of the new relay, in a question for the clock. It still parks again when that relay says where, since only then can the relay replace a dead successor or hand it over.
After a fault it sends no such question. `TestASpareRaisesTheAlarmForTheRelayThatItsViewerWasShedTo` holds this.

The 17 who froze at the edge's pause are not explained. The one story that was kept asked its successor 1.1 s after the pause, and alarms are paced over about 0.25 s. Its alarm may have been lost, or have told it to wait.

## The details at 4b03ebaa

The manual gives only the outline of these.

**Successors**

A relay gives each viewer a *successor*: a neighbour with room, where the viewer keeps an idle spare connection. When nobody in the site can hear a relay, the successors tell its viewers and prefetch its popular tracks. The move then takes two round trips. Each relay's viewers are spread evenly over its successors, and keep them through a move that balances load.

A spare connection costs about 20 KB, and one open file on TCP. A relay keeps up to 7,500 per core, or 1,500 on WebTransport, and closes them when it needs the room. After a fault, a large audience takes about 15 s to open new ones.

If the successor is short of files, the Go library uses QUIC for the spare, even with a `tls://` URL. `WatcherConfig.Spare` and `NoSpare` force spare connections on or off.


| Its relay | The viewer moves |
|---|---|
| Closes the connection | At once |
| Is crowded, and suddenly loses much of its speed | When the successor says so, about a second into the first slow burst |
| Goes silent | When the successor says so, after about 0.35 s; or else once its frames stop or a group is overdue |
| Answers, but sends no group | Within a second after the group was due |
| Is cut off, starved of CPU, or behind a slow link | When the relay says so |
| Drains, or is balancing load | Just after the next group |


Without a working successor, the viewer tries a nearby relay and then the rest of its list, including other sites. Where a site's relays have 500 viewers or more, those who list other sites in order begin at different relays of them, one more for each 500. Retries back off according to the size of the audience. A viewer retries every 0.5 s in a small one, and slows to every 25 s in one of 25,000. A refusal says when to come back.

A viewer asks at most seven other relays for a channel that is `unavailable`.


When most of a site is full or failing, moving would only add load. Relays then tell their viewers to stay, and one refusal counts for the whole site. Viewers keep their connections, so a relay that pauses for under 30 s serves them again without new handshakes.
