# One queue

**Problem.** Each viewer had a slot in a schedule of second copies. The slot set its place in a burst and the hold of its ends, and needed gaps for movers, a second schedule for pictures that might begin to move, and a memory of which source had set the player's pace. [The fixed age](fixed-age.md) left all that in place for stock viewers and c47ae07b's libraries.

**Choice.** A write's place follows from its deadline alone, which `Cursor.Urgency` computes from what the viewer has said and been sent. Admission hands out nothing but room.

| Viewer | Its group is due, from when that is usually whole |
|---|---|
| Stock, or any whose player goes by arrivals | After half of the shortest wait that it has had. So it keeps its place as a burst grows. |
| A library whose groups are one write each | At first 150 ms after that. [Now](burst-order.md) after 900 ms, or 150 ms for a mover. |
| A library whose groups go ahead, and its batches | 750 ms after a stock viewer, which is about its age. A second copy has 850 ms more, so untouched groups go first. |
| c47ae07b's library | The same, or sooner if it is a mover that states an earlier pace. The relay holds its ends for those 750 ms. |
| Any | No later than its budget allows, or the promise to resume, less its line's time. |

Joins, late movers, early frames and backlogs have fixed deadlines from when they ask, as before.

## Runs

In virtual time, one seed of 95 cases: full edges under every fault of a source, full sites, moves and poor lines. The older library is today's without its hold, and with its statement of pace put back.

| Viewers | Relay | Froze | Skipped | Breaches | Raw lateness: mean of p50, of p99 |
|---|---|---|---|---|---|
| Today's library, and stock | Slots | 2 | 145 | 66 | 227, 482 ms |
| | One queue | 1 | 146 | 71 | 227, 481 ms |
| c47ae07b's library | Slots | 97 | 162 | 88 | 393, 663 ms |
| | One queue | 65 | 165 | 88 | 599, 719 ms |

Nearly all the skips and breaches are in cases that are marked as open, and move by as much with the seed.
On six more seeds of those, with the older library, a busy site on mixed lines had 4 frozen viewers in place of 44, and 17 who skipped in place of 13. Crowds without spares had 207 in place of 193, and 371 in place of 384.

On real processes c47ae07b's own drill ran [fixed-age/drill.yaml](fixed-age/drill.yaml) with `--egress 200Mbit`, against the two relays side by side on an overloaded machine. Nobody skipped, and the promises held.

| Seeds 701, 702, 703 | Viewers who froze, of 118 | Raw lateness, p50 |
|---|---|---|
| Slots | 3, 3, 5 | 415, 405, 505 ms |
| One queue | 1, 0, 1 | 690, 585, 655 ms |

**The price** is the older libraries' lateness: 750 ms at an idle relay too, where it was none, and one more write for each group. Their players then have the delay that newer ones have. Groups of 64 kbit/s or less, and of 2.75 s or more, are not held.

| Rival for those libraries | Why not |
|---|---|
| No hold | A second copy at a full edge comes 1.7 s after the usual time, and a player has 1 s. |
| A hold by the load when the viewer joins | Reasoned: it is a slot without the schedule. It fails as [slots did](slots-for-a-peak.md) when a still picture begins to move, and also when those who held the long ones have left. |
| Ignoring a mover's stated pace | Reasoned: one who comes from an idle relay of c47ae07b, as in an upgrade, would have 250 ms of margin left. |

## What failed

| Tried | Result |
|---|---|
| A group on which the promise to resume rests is due 1.8 s after the fault, as with slots | It overtook the last second copies beside a leading standby, with groups of 1.5 s: 3 viewers skipped. Its true deadline is later than theirs. |
| Hurrying the group after every second copy | Its batches overtook streams and its own ends. 10 of 12 streaming viewers froze, and 27 resumed late in place of 15. |
| A newcomer's place is the last that the budget allows | Every other channel overtook it, so the longest wait of a thin crowd grew from 810 to 970 ms, and admission took that for a full relay: 244 to 319 refusals in place of 9 to 52. At the end of a usual burst it is 780 ms, and 12 to 14. |
| Blaming that on joiners, whom libraries' later deadlines let overtake | Giving those 150 ms in place of 750 left 204 to 227. It stays, since no group may wait much over 0.9 s if a fault has come at its start. |
| Subtracting a line's time without limit | No harm was seen. But a line that seemed to need 8 s went before groups of two periods earlier, so the deadline stops at the group's usual end. |

The new order made [an old bug](bugs/line-that-seemed-too-slow-is-never-tried-again.md) three times as common, which is how it was found.

## HLS

A request's own goroutine writes its media, in turns of 5 ms of the port, or 16 KB. They are due a second after the request, which is before batches that go ahead. If nothing waits and the port is free, a turn costs two locks.

Deadlines alone would not do: clients that ask without end make a backlog that is overdue, and so goes before everything. So a group that is owed always goes first. The price is that players wait out a burst of second copies.
`scenarios/hls/rush.yaml` was allowed 12 breaches, 16 viewers who skipped and 45 glitches. It now has none.

The turns pace the port, and not the cores. On a relay whose cores are the limit, players wait only while groups do.

## What is left

- A turn keeps the deadline that it was queued with if its group becomes whole meanwhile. One whose group is cut now queues again: it had sent a whole second copy at a batch's deadline, so untouched viewers waited 1.26 to 1.4 s, which showed in one run of 60 under the race detector.
- Held ends remain, for c47ae07b's libraries and for slow lines with long budgets. So do those libraries' stated paces.
- `crowdsOutNext` still skips a second copy for the next group's sake. Deleting it was tried: on a port that movers have filled to 70%, 2 viewers then resumed after 3 s.

## The details at 4b03ebaa

The manual gives only the outline of these.

**Deliveries**

Writes wait in one queue, and the earliest deadline goes first. Libraries [keep each group until a fixed age](../docs/playing.md#when-groups-are-handed-over). For those of c47ae07b the relay holds its end for 750 ms instead.
