# Two overlaps of faults resume just after 3 s (open)

**Found by** sweeps of the simulator. 2a4d492 has both. The causes are from reading the traces.

| Seed | How it shows | Cause | Test, marked as expected to fail |
|---|---|---|---|
| 1701042338, crowded | The only source cuts a group. The path fails silently as the next ends, behind a link that has slowed by 0.36 s. Playback resumes 3.14 s after the cut group. | Noticing the silence, and asking by another path, each cross the slow link. | `TestASilentCutAfterACutGroupOnASlowedLinkIsMendedInTime` |
| 1702092015 | A source has been 1.4 s late for 28 s when the other returns on time. A group that the other has comes 40 ms after P2's limit. | The late one has become the live edge, so the other must wait out a hold and a trial. Groups go on coming every 2 s. | `TestALateSourceThatBecameTheLiveEdgeIsLeftInTime` |

Both are in `internal/check/sim`.

**The first can't be mended by the edge.** The limit is at 16.989 s, and the path is cut at 15.961 s, before the last frame of the group that is needed. The edge's only link takes 0.363 s each way,
so until 16.324 s it has seen the same as with no cut. A request at that instant brings the frame at 17.05 s. It comes at 17.126 s now. Only a second copy that is carried with no sign of a fault,
or a relay in the middle that changes a feed's path by itself, could be in time. The first would double the load of a link that has just slowed, and the second is another design.

**The second was not reached.** No fix has been tried. The source that returns is 1.4 s ahead of the live edge, and its count is doubted at first, which also guards against a standby that is numbered ahead.

**A third,** from seed 83007534 with `-crowded`: an edge is starved, and its links to both sources fall to 1 kbit/s within 0.6 s. The standby's group could have crossed in between.
120 of 200 scenarios near it fail, as at ae1f77f5. It was not traced. `TestAStarvedEdgeFetchesAGroupBeforeItsLastLinkSlows` is marked as expected to fail.

**A fourth,** from seed 2802007718 with `-crowded`: the main source trails by 0.5 s and reconnects, and both links of its path slow down, by 285 and 229 ms. The edge asks for the standby's group
about 0.25 s after hearing that it is whole, and the request and the copy each cross a slow link. Playback resumes 3 ms after the limit. 54 of 150 scenarios near it fail, and 55 at ae1f77f5.
`TestATrailingSourceBehindTwoSlowedLinksIsLeftInTime` is marked as expected to fail.

**A fifth,** from seed 2804047059: the main source sends whole groups at once, and loses one. The standby has reported that group whole, and its relay is killed 160 ms after the main source's was due.
The edge has not asked for it by then, so it is skipped, and playback resumes after 3.14 s. 82 of 150 scenarios near it fail, as at ae1f77f5.
Seed 2801069372 looks the same, with a stall. `TestAMissingBatchIsFetchedBeforeTheStandbyDies` is marked as expected to fail.
