# The crowd of a site that is lost resumes late

**Found by** [the world](../storms.md#a-whole-site), with four sites at a fortieth of the size. A fifth to a quarter of the lost site's viewers skipped a group or more, and all of the library's played within 8 s.

**Cause.** Their spares are in the same site, so each needs a handshake elsewhere. Those take longer than P2 allows. They also [begin up to 0.4 s late](../lost-site.md), since the library first waits for its successor.

**Open.** `TestASiteThatIsCutOffMovesToTheOthers` in `internal/check/world` marks the skips.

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
