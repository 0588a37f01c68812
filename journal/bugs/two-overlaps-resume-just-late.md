# Two overlaps of faults resume just after 3 s (open)

**Found by** sweeps of the simulator. 2a4d492 has both. No fix has been tried, and the causes are from reading the traces.

| Seed | How it shows | Cause | Test, marked as expected to fail |
|---|---|---|---|
| 1701042338, crowded | The only source cuts a group. The path fails silently as the next ends, behind a link that has slowed by 0.36 s. Playback resumes 3.14 s after the cut group. | Noticing the silence, and asking by another path, each cross the slow link. | `TestASilentCutAfterACutGroupOnASlowedLinkIsMendedInTime` |
| 1702092015 | A source has been 1.4 s late for 28 s when the other returns on time. A group that the other has comes 40 ms after P2's limit. | The late one has become the live edge, so the other must wait out a hold and a trial. Groups go on coming every 2 s. | `TestALateSourceThatBecameTheLiveEdgeIsLeftInTime` |

Both are in `internal/check/sim`.
