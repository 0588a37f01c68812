# A source with long frames is hedged 300 ms too soon

**Found by** the simulator, in `-narrow` seed 8801205, after the fix for [frame rates](change-of-frame-rate-misdates-groups.md). It was never in a release.

**How it showed.** With one frame a second, a frame that was late in mid-group had the standby asked at once. The two copies filled a narrow link, and the group came 1 s later than it would have.

**Cause.** The edge moves such a source's births back, and reckoned the time of a group's last frame from the moved birth. The group's end then seemed near, where there is no patience.

**Fix.** Both estimates of when a last frame is sent add back what was taken off.

**Test.** `long-frames-are-waited-for.yaml` in the simulator's testdata.

**Cost.** None known.

**Seed 8800952** began to fail with the same commit, for another reason. A first cover is reported at once, so the edge learns the sources' skew a group sooner, and rightly asks a standby when the next group is late.
The link carries 1.5 copies of a source that sends whole groups, which is [a known issue](failover-on-a-narrow-link-resumes-late.md). Shrunk, the seed fails before that commit too.
