# Failures on narrow links, by kind

## The problem

After [the last work on narrow links](narrow-links.md), 74 of 12,000 seeds of `-narrow` failed, and the aim was 19. Those and 18 of `-floor` were shrunk, and about 45 were traced.

## What was mended

The last column counts failures of seeds near the shrunk scenarios, so it favours whatever mends those. Each rule was measured in its first form; the first two were narrowed afterwards.

| Cause | Change | By itself |
|---|---|---|
| A joiner began on the newest whole group, stayed behind, and lost a later one. With few frames no backlog showed in time. | It forgoes a group that a link of 1.1 copies could not bring in time. So does a track that resumes. | 1,365 to 1,077 |
| Every group crossed with under 200 ms of the budget left, which is a joiner's margin | Behind a backlog the margin is the usual 30 ms | 1,365 to 1,109 |
| A link that had shed a joiner's backlog counted as overfull, so no standby was asked for 10 s | It must have lost ground too | 1,365 to 1,189 |
| A hedge that went first became the active route at once | That rule is gone | 1,365 to 1,269 |
| The former route's whole copy was then passed over | It is taken while the new route has supplied nothing | 1,365 to 1,296 |
| The pause between two batches passed for a slow link | A speed is measured over a gap at least | 1,365 to 1,277 |
| A stall counted from when the last batch had crossed | It counts from when the next was due | 568 to 540 |
| A hedge with only a later group went first | It stays spare | 568 to 549 |
| A link refused a feed that had waited 4 s, whatever its budget | It goes by the budget | 3 of the 92 scenarios |

The rule by which one of several hedges became primary is gone too. A joiner that has forgone a group now looks for another path at once, which mends seed 1130000685 of `-near`.

## Results

Before is b1cbac16, and after is e51aae6f. The rows marked fresh are from seed 1160000000, which no change had seen. The rest are from 1130000000.

| Sweep | Seeds | Failed | Groups skipped | MB between relays | Hit p99 in ms: crash, silent, gray |
|---|---|---|---|---|---|
| `-narrow` | 12,000 | 74, 64 | 319, 214 | 5604, 5597 | 1260, 810, 1175; then 1270, 760, 1105 |
| `-narrow`, fresh | 12,000 | 93, 76 | 344, 254 | 5451, 5439 | 1215, 1080, 1135; then 1215, 1040, 1070 |
| `-floor`, fresh | 12,000 | 8, 7 | 17, 15 | 5411, 5411 | 910, 775, 805; then 900, 770, 770 |
| Plain | 3,000 | 0, 0 | 0, 0 | 1360, 1362 | 203, 280, 450; the same |
| `-crowded` | 3,000 | 0, 0 | 0, 0 | 2069, 2069 | 192, 295, 475; then 192, 295, 490 |
| `-sources mixed` | 2,000 | 0, 0 | 0, 0 | 906, 906 | 210, 260, 500; then 218, 270, 500 |
| `-near` | 3,000 | 3, 3 | 13, 13 | 1327, 1327 | 705, 1183, 1355; the same |
| `-lossy` | 2,000 | 12, 13 | 2, 3 | 908, 906 | 246, 275, 570; then 223, 280, 550 |
| `-floor -shared` | 1,000 | 1, 1 | 1, 1 | 1099, 1103 | 325, 465, 510; the same |
| `-narrow -shared` | 1,000 | 6, 6 | 7, 6 | 1110, 1113 | 475, 600, 705; then 475, 605, 780 |

**The aim was missed again.** Over half of the shrunk scenarios that a mesh could pass now do, but many of their seeds then failed for a second reason. The 64 were shrunk again, and sorted by the first row that fits.

| Seeds | Kind | Arithmetic? |
|---|---|---|
| 17 | `Result.BeyondAnyMesh` holds | Yes. It holds for 9 before shrinking, which can remove a source that would have done. |
| 20 | Other sources of whole groups, on under two copies | Probably most. A group is 2 + 2/*r* s old on arrival, and 500 ms is held back while a partner is unseen. Not shown seed by seed. |
| 8 | Two or four frames a group, on under 1.5 copies | In part: a catalog there is up to half a group |
| 13 | Others on under 1.5 copies | In part. Where the standby is ahead, only skipping a group that can be served is quick enough. |
| 6 | On 1.5 copies or more | No. Four have two faults. |

All 7 fresh failures at the floor have batches, two frames a group, or several faults. Four have a single fault or none. One of those is beyond any mesh, and one has a link of just twice a source of whole groups.

## Slow links

In [the world](world.md) an edge's only link fell to 10, 40, 66 and 85% of the bitrate, at six times in a group and with two seeds.

| Step | Runs of 48 that broke P2 | That froze or skipped | Longest gap |
|---|---|---|---|
| Before | 14 | 29 | 5.3 s |
| Only a crowd spreads its move; a few viewers had waited up to a period | 2 | 6 | 3.6 s |
| Hedges that take turns on the link don't restart the edge's second of watching | 0 | 2 | 3.0 s |

On real processes, with a link of 40%, six runs at six times in a group kept every promise. Four had broken P2.

In `faults/slow-links.yaml`, tracks with a second to spare used up the ration of detours. They now leave half. The longest gap in seeds 4 to 8 fell from 2.72-3.03 s to 2.54-2.72 s.
But one of four further seeds still froze 4 viewers, as one of nine had before. It was not traced.

## Marks and cost

Links below a long backlog send no marks, which [lets a busier gateway recover](bugs/reports-keep-a-gateway-overloaded.md). A wide link is timed for 2.5 s after trouble, and not 10. That cost about 2 seeds of `-narrow`.

`scale/mass-death.yaml`, in the simulator, takes the same 107,400 requests and 440 MB in the 12 s after the deaths. Its frames are 200 ms apart, and 94% of them had a mark with either build.

`BenchmarkLateTracks` ran three times for each build, alternately, on a busy machine.

| Cores for 800 tracks | ae1f77f5 | Now |
|---|---|---|
| No fault | 0.08-0.09 | 0.06-0.09 |
| Both sources stall | 3.06-3.44 | 0.12-0.20 |
| Both run at half speed | 4.08-4.68 | 0.23-0.26 |
| Both of the edge's links are full | 3.80-4.26 | 0.26-0.29 |

## What failed

| Tried | Result |
|---|---|
| No margin for joiners at all | A track that resumed served a group at 4.01 s |
| Making a hedge primary once the active route is long silent | It mended 5 shrunk seeds. But a route with a hiccup, or behind deep sockets, is silent too, and then got no room back: up to four groups were skipped. |
| Taking every link to carry 1.5 copies, with no measuring | Slightly better near the shrunk seeds, but a slow source on 1.3 copies broke P2 |
| Forgoing by the clock, beyond what the source has reported | Requests spun while a source stalled |
| One detour a round in place of one for each source | No gain |

Not tried: shedding at the sender, which knows all that is queued; and one figure for each link's width, in place of each feed's own estimate. Tracks that take turns by the group mislead those estimates.

## A later sorting

From seed 9100000000, 19 of 3,000 seeds of `-narrow` failed, and 4 of 9,000 of `-floor`. All were shrunk, and eight were traced.

| Seeds | Kind | Outcome |
|---|---|---|
| 2 | A level survivor of whole groups goes dark 20 s after its partner | [Mended](bugs/survivor-loses-groups-within-the-budget.md). One of the two seeds still fails unshrunk. |
| 1, at the floor | `unavailable` just after a shed group | [Mended](bugs/unavailable-just-before-the-group-after-a-shed-one.md) |
| 11 | Other sources of whole groups, on under two copies | Four are a lone source whose link narrows, which is arithmetic. So is the one that was traced: part of a batch came, and the other copy could not cross in time once that showed. |
| 3, at the floor | A pair with a source of whole groups, on about two copies | In the one that was traced, the batch is sent 2.14 s after the fault and needs 0.96 s. |
| 3 | Two tracks start or resume on 1.1 copies | The one that was traced is [mended](bugs/joiners-second-track-skips-on-a-narrow-link.md). |
| 3 | Two tracks fail over on under 1.3 copies | One is 16 ms late by a clock that a change of price started. Another is a bug: one track's copy goes first, and the other's stays spare and gets no room. |

That last one is [mended on wider links](bugs/second-track-gets-no-room-at-a-failover.md).

`-narrow` now fails 18 of those seeds, and skips 44 groups in place of 50. `TestFaultsThatLeaveNoTimeToSpareBreakNoPromise` marks one of each open kind.

## The floor, again

From seed 1160000000, nine of 12,000 seeds of `-floor` fail. One is beyond any mesh. The other eight were shrunk, and the first three below were traced.

| Seed ends in | Kind |
|---|---|
| 06999 | [Two edges take a source each](bugs/two-edges-fill-a-link-with-two-sources.md). That is a bug. |
| 11236 | Whole groups of two tracks need 0.97 s to cross, and the only path is cut 0.81 s after they are sent. |
| 09746 | A joiner with 3.5 s, and two frames a group. Their cover and the doubt about a lone standby take 1.54 s of that. |
| 02090, 11927 | Whole groups on 2.2 to 2.5 copies, with one fault |
| 08131 | Two tracks leave a source that slows, on 1.8 copies |
| 06770, 06866 | Three or four faults |

62320af6 passes 06866 and 11236. Of 100 scenarios near each it fails 2 and 3, where a later build failed 2 and 1.

Since then a fix for 06999 [has failed](bugs/two-edges-fill-a-link-with-two-sources.md), and 11236 passes. Three more were traced.

| Seed ends in | Trace |
|---|---|
| 11927 | Arithmetic. The link slows as a whole group is sent. The next is sent 2 s later, and takes 1 s to cross. |
| 02090 | Both tracks miss a batch at once. The video's copy crosses first, and the sound's is skipped. |
| 08131 | The video leaves the slow source, and its copy takes the room. The sound stays, and comes after 3.13 s. |

Asking every standby at once was tried on the other six. It mended only 06866, and [made `-narrow` worse](bugs/four-seeds-of-the-sweep-with-events.md).
