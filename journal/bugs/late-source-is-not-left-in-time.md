# A late source or a slow path is not left in time

**Found by** sweeps of fresh seeds in the simulator. None has been run on real processes. In each, playback resumed after P2's 3 s. The tests are in `internal/check/sim`.

| Seed | How it showed | Cause | Fix | Test | Of 300 nearby, failed before and after |
|---|---|---|---|---|---|
| 1000015806, mixed | Viewers stayed for good on a source that was 1.07 s late, beside a punctual one whose best path was too slow. | The edge first waited out the largest skew. The late copy then came before any detour was tried. | A source that trails by over 0.9 s is allowed no skew (`trailsTooFar` in `splice/failover.go`). | `late-source-is-left-for-one-behind-a-slow-link` | 300, 0 |
| 971000405 | An edge with 13% of a core stayed on a source that was 0.9 s late, with the other's copy in hand. | It meant to wait until 0.1 s before the limit, and lost the CPU for longer. | A relay that keeps being paused stops waiting earlier by its longest pause (`pauses.next`). | `TestAStarvedEdgeLeavesItsOwnLateSource` | 11, 0 |
| 960001691, guessed | A new track of two frames a group stayed on a path that carried half of it. | Nothing is overdue without a period, and word of that was stuck behind the group. | In its first 20 s, video or sound with no schedule is overdue 2.15 s after its last group, or later if that was longer (`missesUsualPace`). | `TestAYoungTrackOfTwoFramesFindsAThirdPathInTime` | 274, 3 |
| 950016848, crowded | A slow source was left late, 22 s after a link that both routes cross had recovered. | The link had shown room, but an old report of its backlog had it taken for narrow again. | Such reports don't count for a group and 1 s after it has shown room (`thinOut` in `splice/crowd.go`). | `TestASlowSourceIsLeftInTimeBehindALinkThatWasNarrow` | 191, 34, and none after [a further fix](slow-source-is-left-late-after-a-link-was-narrow.md) |

**Cost.** A new undeclared track with uneven groups can have a second copy fetched while a long one lasts.

**Still open.** In those 3, the first viewer of a track of two frames a group joins while its best path is cut and the next is slow. Nothing is overdue for 2.15 s, and the first detour shares the slow link,
so it starts just after 3 s. `TestAJoinerOfTwoFramesFindsAThirdPathInTime` is marked as expected to fail for a join at 3.9 s. Its first case, at 3.865 s, has passed since reports grew by a few bytes, which mended nothing.

**Tried.** Giving a joiner's second route only 350 ms to bring a group that is known to be finished. The third path was then asked 0.65 s sooner, and had a whole group at the edge with 0.2 s to spare.
That was not delivered, by the code because a joiner doesn't start on an undeclared group of a few frames once a later one is reported (`afterUndated`): it may be far older than its date.
The next came 0.14 s after the limit. Of 300 scenarios near this one, 187 failed before and 186 after, so the change was not kept.

**With a [line-up](../line-up.md).** Fixed where it states the period (`joiner-of-two-listed-frames-finds-a-third-path`). Of 300 scenarios near that one, 155 failed without it and none with it.

**Fixed since.** A joiner's hedge that reports a whole group and sends no frame in 350 ms is no longer counted on (`hedgeOverdue`), so the detour round the slow link is asked at once. Both cases of the test pass, and it has no mark.
