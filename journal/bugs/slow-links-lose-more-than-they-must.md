# Three breaches on links that are too slow for the channel

**Found by** sweeps of the simulator. The first two are new since ae1f77f5.

| Seed, with `-crowded` | How it shows | What the trace shows | Fail nearby, now and at ae1f77f5 | Test |
|---|---|---|---|---|
| 2805060409 | A link that carries 90% of the channel brings 9 of 15 groups, where 10 are owed. | Two paths share that link. The edge changes between them three times, and loses two groups running three times. The cause was not found. | 140 and 3 of 150 | `TestALinkThatIsJustTooSlowBringsItsShareOfGroups` |
| 2802065527 | A joiner behind a link of 5% of the channel has neither a catalog nor a signal for 14.5 s. | Not traced. It stays when [old reports take turns](simulated-link-holds-up-a-catalogs-end.md), and so does 2801050021, which is not crowded. | 60 and 0 of 60 | `TestAJoinerFarBehindAChokedLinkIsToldOfTheCatalogInTime` |
| 2802074025 | A link carries half of a source of whole groups for 2 s. Three groups are lost, and viewers are told `unavailable` 3.8 s after it has healed. | Just after the link has healed, the edge asks it to omit three groups. The last two could have been in time. | 74 and 74 of 150 | `TestALinkThatHasHealedShedsNoMoreGroups` |

The tests are in `internal/check/sim`.

**Fixed.** The tests have lost their marks.

| Case | Cause | Fix |
|---|---|---|
| 90% | The link left a group out, and the edge fetched it over the same link by its second path. | `getsNoRoom` covers a link that is shedding. |
| 5% | The source's restarts gave its catalog a usual gap of seconds, which put the signal off. | A state track has no usual wait. |
| The dip | It passed once the simulator's links ran the real sending queue, and was not traced further. | |
