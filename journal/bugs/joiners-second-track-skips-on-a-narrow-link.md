# A joiner's second track skipped a group on a narrow link

**Found by** a sweep of the simulator with `-narrow`.

**How it showed.** A viewer joined video and sound behind a link with a tenth to spare. With no fault, the sound skipped its second group.

**Cause.** While they catch up, the tracks take turns by whole groups. The link's receiver judged each group at its first frame, by a rate that held the wait for the turn and none of the turn itself.
It expected 1.75 s for a group that needed 0.87 s, and had it left out.

**Fix.** The rest of a group is timed by its own frames, and the rate for later groups counts that rest (`foresee` in `feed/backlog.go`).

| Of 100 scenarios nearby | Fail |
|---|---|
| Before | 79 |
| Timing the rest by its own frames, which only moved the skip to the next group | 84 |
| Also counting that rest in the rate | 0 |

**Test.** `TestAJoinersTwoTracksCatchUpOnANarrowLink` in `internal/check/sim`.

**Tried.** Doing the same for a feed's first group. After a failover that group was given up too late, which broke `TestALinkWithATenthToSpareResumesInTime` and one seed of 1,500. It is judged as before.

**Cost.** A link that slows in mid-group can give that group up a little later.
