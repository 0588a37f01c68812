# How routes are advertised

**Problem.** Each of 60 relays must hold a route to each of 1,600 sources, and later 500 relays to 20,000. A relay's death
must clear everywhere in 500 ms, and 400 sources may die or flap at once. An edge also needs a standby path that avoids
the active one.

## What we read

Excerpts and abstracts, not the whole documents.

- **BGP ADD-PATH** (RFC 7911, section 5). A path identifier lets a speaker advertise several paths for one prefix, where
  plain BGP lets each replace the last. The withdrawal of an unknown identifier should be ignored silently. Our source is
  that identifier, and we took the rule about withdrawals.
- **BGP PIC** (draft-ietf-rtgwg-bgp-pic-23, and Extreme Networks' SLX-OS guide). With a flat table, recovery takes time in
  proportion to the prefixes. If prefixes point at a shared next hop, which is resolved separately, it doesn't. That is the
  two-part advertisement: records point at an ingress, and links say how to reach it.
- **Split horizon** (tutorials on counting to infinity). It stops two neighbours from feeding each other a dead route, and
  does nothing about a ring of three. So it saves us messages, but correctness rests on versions from the origin.
- **MoFRR** (RFC 7431's abstract, and Juniper's "Understanding Multicast-Only Fast Reroute"). The receiver joins two
  upstream paths, takes both streams and discards one. We keep the second join in place but let it carry only progress,
  since whole groups can be fetched afterwards.

## Built both ways

`journal/hoplist/main.go` is a hop list for each route, as in BGP, with split horizon and a batch each 20 ms tick. With
`-causes`, updates name the link or source that failed. `bench/routes` is the two-part form. Both run on the same simulated
network (regions with two gateways each, 80 ms round trips between them) and the same sources. Cells are MB sent in the
whole mesh, and ms until the last relay is right. Virtual time repeats exactly, so each is one run.

| 60 relays in 6 regions, 800 channels | Hop lists | With causes | Two parts |
|---|---|---|---|
| Cold start | 52 | 52 | 4.0 |
| One source dies | 0.34, 730 ms | 0.011, 71 ms | 0.002, 42 ms |
| 400 sources die | 129, 777 ms | 4.7, 95 ms | 0.78, 90 ms |
| An ingress dies | 6.6, 752 ms | 0.29, 80 ms | 0.012, 44 ms |
| A gateway dies | 7.7, 730 ms | 1.9, 107 ms | 0.057, 84 ms |
| State a relay, MB | 0.5 | 0.5 | 0.8 |

| 500 relays in 20 regions, 1,000 channels | Hop lists | With causes | Two parts |
|---|---|---|---|
| Cold start | 755 | 755 | 133 |
| 400 sources die | 2,828, 1,028 ms | 47, 89 ms | 7.8, 92 ms |
| An ingress dies | 29, 933 ms | 1.0, 79 ms | 0.11, 44 ms |
| A gateway dies | 29, 885 ms | 11, 119 ms | 1.4, 94 ms |

| 60 relays in full mesh, 800 channels | With causes | Two parts |
|---|---|---|
| Cold start | 442 | 62 |
| 400 sources die | 53, 29 ms | 0.99, 20 ms |
| An ingress dies | 3.8, 39 ms | 0.12, 40 ms |

The comparison favours hop lists in state (arrays by source number, no names or plans) and in recovery (causes never have
to be retracted). It favours the two-part form in time, since that sends its first changes without waiting for a tick.

Untagged hop lists hunt through dead paths until the limit of 32 hops, and miss the 500 ms target. With causes they are
about as quick as two parts, for 5 to 50 times the bytes. They also show a relay only one path for each neighbour, so it
can't steer a standby. **We chose two parts.**

## Details, and what they replaced

- **Lives in place of version jumps.** The first plan had a restarted relay jump past its own older version. Two live
  relays with one name then outbid each other for ever, and telling that from a restart needs a timer or a count. Keying
  everything by name and incarnation costs 8 bytes a link, and removes both cases: the old life is simply unreachable.
  The jump was never built.
- **Not flooding to the sender's neighbours.** Plain flooding sends each change over every link, which for a death in a
  full mesh of 60 is about 59 × 58 × 57 updates, or 4 MB by our encoding. Skipping them measured 0.12 MB. The price is a
  repair rule: when the sender or one of its links goes, offer what was held back.
- **The dead are not offered.** If they were, a flapping link would hand an expired relay back and forth, and restart its
  expiry each time. A relay is instead offered when it comes back within reach.
- **Planning in batches.** We guessed that caching trees by the avoided path would do. At 500 relays and 10,000 watched
  channels, a relay behind a dying gateway then spent 438 ms planning, 105 ms of it in one step under the lock that frames
  need: nearly every channel had its own tree. A standby now avoids only as much of the best path as it would touch,
  which gives the same answer from a few trees, and changes are handed out 256 at a time. That made it 57 ms, and 9 ms
  for the longest step. Our first measurement missed the problem, as it sampled only gateways.
- **A loss spares the other plans.** A shortest path that doesn't use a lost link is still the shortest, and still wins
  its ties, so only broken plans are redone. The property test compares each kept plan with a fresh one.

## Rosters

Records have no tombstones, so a relay that started after a source was lost never heard of it, and could tell viewers `ended` when the other source finished. Tombstones would
have to be kept by an ingress that may be the very thing that was lost. So a link opens with the names of each channel that a source has left. They add no route.
They are a message of their own, which a peer of version 1 is not sent.

The first form had a fault: a relay that learnt of a loss started its minute afresh and passed it on, so restarts or a flapping link kept it in the mesh for good. A roster now says how long
the channel has had no source, and each hop adds 100 ms. It was also sent only after a loss, so a relay that restarted after a finish took that source's return for a newcomer that
replaced one lost since, and said `ended`.

Version 2 was checked against the first release with real processes: six relays with that release's credentials, rolled forwards and back twice, under 8 sources and 32 viewers of both
builds (the viewers on all four transports). No group was skipped, and the longest gap between 2 s groups was 2.03 s.

## The details at 85d7d45d

The manual gives only the outline of these.

**Routing**

Every relay has a route to every live source, watched or not. Relays compute routes from two kinds of advert, in `internal/core/route`:

| Advert | Contents | Sent |
|---|---|---|
| Links | A relay's neighbours and their costs | By flooding |
| Source records | The channel, name and cost of each source at an ingress | Down that ingress's shortest-path tree |

A relay's death therefore costs the same with 8 channels or 8,000. Its neighbours withdraw their links, and every relay drops the sources that it can no longer reach.

A restarted relay counts as a new node, so its old adverts cannot return. It is ready once it has everything that its neighbours know. Two live relays with one name both keep working, and raise an alarm.

**Choosing routes**

A [taken or preferred](../docs/line-up.md#choosing-the-source) source ranks first. Routes through a draining relay and routes to flapping sources rank last. Otherwise the lowest cost wins: the source's own plus its links'. Hop count and then a hash break ties, which spreads channels over equal paths.

An edge receives frames over the best route. For each other source, it prepares the path that overlaps least with that route.
