# The crowd of a site that is lost resumes late

**Found by** [the world](../storms.md#a-whole-site), with four sites at a fortieth of the size. A fifth to a quarter of the lost site's viewers skipped a group or more, and all of the library's played within 8 s.

**Cause.** Their spares are in the same site, so each needs a handshake elsewhere. Those take longer than P2 allows. They also [begin up to 0.4 s late](../lost-site.md), since the library first waits for its successor.

**Open.** `TestASiteThatIsCutOffMovesToTheOthers` in `internal/check/world` marks what is left: a few late resumptions in one seed of four.

**Most of it had another cause.** All the refusals came from two of the nine relays that were left. Viewers who list relays in order all dialled the first one outside their site, and it ran out of files.
A crowd now begins at different relays of the other sites (`spreadOut` in `move/near.go`, and in the browser). `TestACrowdThatSharesAnOrderSpreadsOverOtherSites` shows that. Lists in random order, the default, never had this fault.

**Cost.** Such a viewer may go to a site that is further down its list than it need have.

| Of 1,350 viewers; a figure for each seed | Breaches of P2 | Skipped | Froze |
|---|---|---|---|
| Before | 192 | 191 | 131 |
| Spreading only after a refusal | 164 | about 165 | 131 |
| Spreading (kept) | 27, 46 | 1, 27 | 178, 175 |
| That, and every cut-off relay advises a move within 0.7 s | 58 | 54 | 155 |
| Spreading, and the advice says that the neighbours take no movers, so the library doesn't wait for them | 17, 28 | 0, 7 | 147, 161 |
| The same, given within 0.7 s | 5, 12, 18 | 3, 9, 17 | 140, 156, 129 |

The last was not kept. It ends the breaches in no seed, and when the cut lasts only 1.3 s it freezes 20 viewers, against 4.

## With a fixed age

The same scenario, ended 7 s after the cut but for the first row. Each cell has seeds 0 and 1, and each row adds to the last bold one.

| Change | Breaches of P2 | Groups skipped | Froze | Refusals |
|---|---|---|---|---|
| Before | 27, 48 | 1, 32 | 9, 19 | 44, 138 |
| **The viewer's own relay has no place in the spread.** It had given its share to the first of the others, which ran out of files. | 8, 22 | 0, 2 | 0, 0 | 11, 70 |
| The relay advises 200 ms sooner | 3, 22 | 0, 0 | 0, 0 | 41, 137 |
| Or 400 ms sooner | 1, 10 | 3, 5 | 3, 6 | 91, 164 |
| **A dial to another site gets 1 ms for each 10 viewers, not 20,** before a second joins it | 5, 21 | 0, 0 | 0, 0 | 0, 0 |
| The advice says that the site is cut off, if its neighbours take movers. They don't, since they are cut off. | 5, 20 | 0, 0 | 0, 0 | 0, 0 |
| **It says so if most neighbours are heard,** and the library then waits for no alarm | 0, 2 | 0, 0 | 0, 0 | 0, 0 |
| Everybody is advised 0.5 s after the cut at the latest | 0, 0 | 0, 0 | 0, 0 | 0, 2 |

Seeds 2 and 3 of the kept design had no harm, and nor had [the site of 7,500](../lost-site.yaml), where 73 once froze.

The last row was not kept: a cut of 0.8 s would move a whole site, where now only those move whose groups fall due in it.

**What stands in the way** is the ration of handshakes. The nine relays take about 1,200 a second while their ports are idle, and 400 in a burst, so only an earlier start helps.
The lists of this scenario also bring three of them 200 viewers each, where the mean is 148.

**Cost.** If the first relay that a crowd of 25,000 dials elsewhere is silent too, the next dial follows after 2.5 s, not 1.25 s. A cut of under 200 ms now moves those whose groups are due just then.

**Tests.** `TestACrowdsOwnRelayTakesNoPlaceInTheSpread` and `TestACrowdWaitsForNoAlarmIfItsRelayHearsItsSite` in `internal/policy/move`.
