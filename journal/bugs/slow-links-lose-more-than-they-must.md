# Three breaches on links that are too slow for the channel (open)

**Found by** sweeps of the simulator. The first two are new since ae1f77f5. No fix has been tried.

| Seed, with `-crowded` | How it shows | What the trace shows | Fail nearby, now and at ae1f77f5 | Test, marked as expected to fail |
|---|---|---|---|---|
| 2805060409 | A link that carries 90% of the channel brings 9 of 15 groups, where 10 are owed. | Two paths share that link. The edge changes between them three times, and loses two groups running three times. The cause was not found. | 140 and 3 of 150 | `TestALinkThatIsJustTooSlowBringsItsShareOfGroups` |
| 2802065527 | A joiner behind a link of 5% of the channel has neither a catalog nor a signal for 14.5 s. | Not traced. It stays when [old reports take turns](simulated-link-holds-up-a-catalogs-end.md), and so does 2801050021, which is not crowded. | 60 and 0 of 60 | `TestAJoinerFarBehindAChokedLinkIsToldOfTheCatalogInTime` |
| 2802074025 | A link carries half of a source of whole groups for 2 s. Three groups are lost, and viewers are told `unavailable` 3.8 s after it has healed. | Just after the link has healed, the edge asks it to omit three groups. The last two could have been in time. | 74 and 74 of 150 | `TestALinkThatHasHealedShedsNoMoreGroups` |

The tests are in `internal/check/sim`.
