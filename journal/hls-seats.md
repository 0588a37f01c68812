# Seats for HLS players

**The problem.** A relay knew HLS players only by their bytes. It could not refuse one that was steered to it, or hand one over. Their room went to newcomers whenever they stopped fetching.
One client in a loop took all the room, since it looked like a balancer, and anybody could pass admission with `Via`.

## The design

It is in `session/admit/players.go`.

- **A steered player has an id,** in the URLs of its playlists at every relay. Its seat is booked at its tracks' bitrates, and each reload renews it. A reload with an unknown id takes the movers' test.
- **A refusal moves it.** In its first round of pathways that is 429, at which hls.js leaves at once. Later it is 503, which it retries. Given a 429 in Chromium, neither hls.js nor Shaka froze.
- **An overfull relay** takes the newest seats back, from the addresses that hold most.
- **A seat lapses** after three readings, which a pause does not use up. While handshakes are rationed, and for 15 s after, its player can have it back untested. A relay that was full takes no newcomers meanwhile, if a tenth of its players are away.
  On a full site of real machines the valve opened within seconds, and 2,600 newcomers then took the files of Shakas that needed 28 s to return.
- **Other players** have nowhere to go, so they still count by their bytes. Their connections' seats only say how much their address may take.
- **What an address takes beyond that is loose.** It is written after everybody's, and is no load. It counts against new players, but the biggest such claim for no more than the asker's own. So a loop keeps out only itself, and an unlisted balancer's crowd is still limited.
- **An address that holds many seats** gives way as one with many sessions does.
- **The operator lists caches,** which count by their bytes, and never give way.

## Options

| Option | Verdict |
|---|---|
| The connection is the seat | Not built. After a pause every player dials again, and would be counted twice, or refused as a mover at its own relay. |
| An id in segments' URLs too | Not built. A cache that sends no `Via` would keep a copy for each player. |
| Ids for players that are not steered | Not built. Behind a balancer each relay would book them all. |
| Book a loop's bytes, and cap them when somebody is refused | Not built. The relay would look full meanwhile, and hand viewers over. |
| A fixed allowance for playlists, and 64 Mbit ahead | On a thin port a loop still took all the room. The allowance now follows the seats. |
| Book a new seat at its bitrate alone | Players start with three segments, and 8 froze when a trial of the port's rate let 60 in. Half a seat more is expected for 14 s. |
| 429 at the last pathway too | hls.js gave up and came back as a newcomer: 435 groups skipped for 230, in the crash below. |

## What it cost

In the virtual world, without `egress`, on two ports of 24 Mbit/s. Each figure is a seed.

| | Before | With seats |
|---|---|---|
| Twice too many ask: those who play | 638, 738 | 662, 707, 723 |
| One of two full edges crashes: those who played before | 615, 632, 562, 609, 659, 589 | 672, 656, 651, 604, 699, 685 |
| Groups delivered, in hundreds | 130, 122, 119, 122, 131, 120 | 141, 124, 138, 133, 141, 138 |
| Groups skipped | 112, 769, 565, 831, 307, 663 | 230, 1,342, 186, 237, 643, 572 |
| Freezes | 574, 813, 770, 757, 893, 778 | 400, 739, 396, 407, 163, 191 |

The skips are now mostly those of the dead edge's players, for whom there is no room. In the second seed the port was taken for 29 Mbit/s.
Seats alone made that test worse, at 879 and 1,063 skips: movers were let fill the rate by which the last newcomer had come in, though a lower one had been found since. Beside players, that figure now falls.

A request takes two or three more short locks. An unlisted cache loses its room to newcomers, and a full relay refuses it the index.

## What is left

- A token's `seats` do not apply to HLS, and a client with many addresses is many clients.
- A player that has given up loads the index again, and is then a newcomer.
- A player that is not steered is never refused after its index.
