# The survivors of half a site take too many movers, and their own viewers skip

**Found by** [runs on real machines](../recovery.md), and again by `TestHalfASitesPauseLeavesTheOtherHalfPlaying`, in about one seed of four.

**Cause.** With most neighbours silent, a relay took movers up to its limit for newcomers: from 625 viewers to 888 in 2 s. It then had to refuse the rest for as long as the pause lasted.
Those refusals and that load together were more packets than its machine carried, and its queue overflowed for 3 s.

**Fix.** In a full site, movers beyond the kept tenth and the reserve get nine tenths of the newcomers' room (`Room.Left`).

| Five seeds each | Seeds in which the healthy relays' viewers skipped | Groups that the paused relays' viewers lost |
|---|---|---|
| Before | 1 | 2,700 to 3,000 |
| No such movers once the queue overflows, which is too late | 1 | 2,700 to 3,000 |
| **Nine tenths** | 0, and some froze in one | 3,400 to 3,600 |
| Eight tenths | 0 | 4,200 to 4,300 |

**Test.** That one, whose first seed fails without the fix. Five seeds are little evidence, so the known issue stays.

**Cost.** More movers are refused while a site is that full, as the table shows. It has not run on real machines.

**Seen since, and left.** On real machines a site of eight had lost two edges, and its other four were late, so it counted as full. Two of those then paused, and 47,000 of their 65,000 viewers asked no neighbour for 7 s, though its two ingress relays had room for some.
The word that a site is full goes by the majority, and holds for all its relays. Sending that crowd to the two was not tried: at the first fault a smaller one had made their own viewers skip 8,000 groups.

**It is back,** since [movers' groups go first](../burst-order.md). The survivors' own viewers skip up to 27 groups, among 1,875 of them.

| Order | Seeds in which they skipped | Breaches of P2 |
|---|---|---|
| The earlier one | 0 of 5 | 203 to 283 |
| **Today's** | 2 of 5 | 143 to 205 |
| Movers don't go first | 2 of 8 | 122 to 285 |
| Only their first group does | 7 of 8 | 120 to 172 |
| That group is due when the promise needs it | 3 of 8 | 132 to 393 |
| Libraries' groups are due after 0.5 s, not 0.9 | 3 of 5 | 158 to 204 |
| Today's, with 3% or 7% fewer movers | 2 of 5; 3 of 5 | 94 to 237; 21 to 111 |

Today's order stays, since the region passes with it.

**The order was not the cause.** Those viewers' groups were sent within 0.8 s, and the machine then dropped them. A port as small as this one [cuts thin groups in two](../one-measure.md) as it fills, so the movers doubled every viewer's writes just when packets were short.
For 30 s after its machine has overflowed, a relay now sends thin groups whole, if their burst is then still in time for libraries. They keep their price, so no more movers get in. The test again fails on any such skip.

| Seed 0 | The survivors' own skips | Played meanwhile | Breaches of P2 |
|---|---|---|---|
| Before | 13 | 2,876 | 143 |
| Movers beyond the newcomers' room go last after 3 s; at once | 12; 17 | 2,878; 2,864 | 136; 132 |
| Signs of life are braked with the groups | 16 | 2,878 | 152 |
| Whole groups, at their own price | 0 | 3,015 | 289 |
| Those from the first alarm on | 1 | 3,048 | 530 |
| Whole groups, and 6% fewer movers | 1 | 2,803 | 111 |
| **Whole groups, at the price of cut ones** | 0 | 2,950 | 213 |

More movers are let in late instead of being kept dark, and each of those counts as a breach. The first overflow can still cost a group: seed 4 had one skip, and 284 breaches. Later builds gave seed 0 no skips, and 200, 306 and 244 breaches, so the test's bound of 250 is within its noise. A port that never cuts thin groups, as in the region, gains nothing.
