# Moves at full density

**Problem.** In the run of 1.5 million viewers, over half the freezes came when a viewer's own relay failed. Spare connections did not fit, 6.8 million dials for them failed,
movers went to relays 80 ms away, and a healed site stayed empty.

## What the mesh tells a viewer

| Option | Outcome |
|---|---|
| Put each relay's room in the routing adverts | Not built. A steady mesh would never be quiet, and far relays have no use for it. |
| Tell only direct peers | The first design. Edges link only to their gateways, so they would name nothing else. |
| **Each relay reports itself and the near peers that it hears, to its near peers** | Chosen. The gateways are then also the witnesses of an edge's silence, and all must agree. |
| Name every relay's mesh address to every viewer | Not built. It may be private, or behind a proxy that the application chose. An unlisted relay is used only if its operator gave it a `public-address`. |

Referrals ride on the answer to the clock, which a viewer asks for every 30 s anyway, so they cost no packet. Movers are spread by room only up to a fifth of a relay: by room
alone, a relay that had just restarted would draw half of the next crowd's handshakes.

## Spares lose at full density

`scale/region.yaml`, 12 relays of 8 cores with 25,000 viewers each and 20,000 open files, at 511f6b6. One run each. These machines pass about 50,000 packets a second.

| | Result |
|---|---|
| Spares wherever a neighbour offered room, on QUIC if it had no files (00bdebf has that bridge) | **Collapsed at 230,000 viewers, with no fault**, and had not recovered 150 s later. Relays used over 5 cores at 17,000 viewers. |
| No spares | All 300,000 were admitted. A crash froze 276 of 25,000. A pause froze 11,672 and 3,599 skipped. |

A spare on TCP takes a file that a mover needs. One on QUIC takes none, but its keep-alive is two packets every 2.3 s, half of what a viewer of a thin channel costs, and the idle timeout is
fixed before the relay can know the client. So the bridge was deleted, and a relay advises spares only from 500 viewers to 1,000 a core, where [they have been seen to help](spares.md).
There the spare also carries the site's alarm, which moves a viewer about 350 ms after a pause however late its slot is.

Not built: a registration by datagram, which would carry the alarm for one packet in 25 s and no file. It is a second protocol, and browsers can't speak it.

## The collapse

One relay hiccuped, and its viewers moved. Their handshakes made the neighbours late, whose viewers then doubted those. The site ended at 200,000 dials a second, 2.7 for each dark viewer,
against about 12,000 that it could answer. The back-off after refusals did not hold, for three reasons:

- A relay that did not answer counted as dead, not full, and a dead one was dialled again at once, so that its return would be found within 3 s.
- Any one group wiped the record.
- A connection that was silent for 3 s was closed, which turned a late viewer into one who needed a handshake.

The missing fact was the size of the crowd. A relay now says how many viewers it has, and each spaces its dials by that, whatever the answers. A relay of a few hundred is as quick to leave as before.
In the policy's model a viewer of a swamped site of 25,000 a relay dials at most 4 times in the first 5 s and 11 in two minutes, whether the relays are silent, refuse or flap.

## Why the pause cost skips without spares

| Cause | Evidence | Change |
|---|---|---|
| Waves of dials | 82,000 dials for 25,000 movers | The spacing above. |
| The handshake queue gave way to the burst | Sends wait 600 ms in every burst there, which made each core rest 16 ms between handshakes, with two or three cores idle | A mover's rest is at most 2 ms for that. |
| Open files | The survivors of the earlier crash still had 27,000 viewers, 17,500 on TCP, and movers were refused at 19,000 | Movers may use 97.5%, and files count in a relay's load. |
| The restarted relay refilled at 400 a second | Viewers were shed only when they asked for the clock | The relay now picks them itself, up to 1,000 a second for one neighbour. |

These changes and the spacing of dials were made after both runs, and have been tried only on one machine: [crowded-pause.md](crowded-pause.md).

## Evening out

| Option | Outcome |
|---|---|
| Every viewer goes back to the relay that it left | Kept for what no site can see: another site, or relays that name no neighbours. Alone it would not fill a new relay. |
| Shed towards the site's mean | Not built. Gateways that no viewer lists would hold the mean down for ever. |
| **Shed to each neighbour that has a tenth less of both viewers and load** | Chosen. Load alone would churn: at 15,000 viewers, three relays' measured headroom was 0.43, 0.59 and 0.73. |

## Fetching a silent relay's channels

`site/prefetch.yaml`: a gateway with 520 viewers fails, its neighbours carry nothing, and the sources are 80 ms away. Hit p99 in ms of three alternating runs on an idle 32-core EPYC VM,
at 9298f4c with and without the fetch in `Hub.Expect`:

| | Without | With |
|---|---|---|
| Pause, half-way through a group | 427, 389, 407 | 387, 335, 355 |
| Crash at 95%, viewers on QUIC | 524, 502, 527 | 365, 354, 365 |

It is kept. At full density the neighbours carry nearly everything already. Six runs on a busy machine ranged from 370 to 1,190 ms and showed nothing.

On that VM `faults/site-moves.yaml`, whose 4,000 viewers know one address, met every target in its one run. The pause's hit was 260 ms, with spares and their alarm.

## The details at 4b03ebaa

The manual gives only the outline of these.

**A site**

Relays also hand viewers to their neighbours to balance the load, so an empty relay catches up in about a minute, to within 100 viewers or a tenth. They do so faster when they are overloaded or draining. A viewer that had to leave its site returns within about two minutes.
