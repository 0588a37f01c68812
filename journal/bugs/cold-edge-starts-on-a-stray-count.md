# A cold edge starts on a misaligned source (open in part)

**Found by** the check of the promises from outside, [once](../seen-once.md), and again by a developer who looked for it.

**How it showed.** In `TestPromises/best-source-strays-and-edges-restart` the cheaper source has other numbers than the channel, and an edge crashes. On a few tracks, the edge that took its viewers, or the restarted one, served that source.
Viewers then got `unavailable` or `renumbered` (P2, P4). Seeds 57 and 58 showed it, with two meshes on four cores and a load average of over 100. In virtual time it needs no load, only that the channel's own count is held up for 1.5 s as the edge starts.

**Causes.** A cold edge waited only 1.5 s for that count, though the viewer had named a number of it, and its old edge would have waited 6 s. And if no source answered in 0.3 s, the edge took the first that did, stray or not.

**Fix.** For a viewer who names a group that is far from every stray count, the edge waits up to 5 s, while another source is routed or has just been lost (`awaitsOwnCount` in `splice/start.go`). A stray count that answers late is passed over like any other.

**Tests.** `TestAMoverKeepsItsCountThoughThatIsHeldUpAsItComes` in `internal/check/sim` has 36 stalls, pauses and cuts, of which nine failed. `TestAMoverGetsAStrayCountIfItsOwnIsGone` bounds the wait.

**Cost.** If the channel's count has really gone, such a viewer is `renumbered` up to 3.5 s later. Newcomers at that edge wait with it, as they do at an edge that was playing.

**Still open.** Both seeds pass on real processes at a load average of 70, but still showed `renumbered` at a load average of 280, in runs that were void and had stalls of 20 s.
An edge whose first viewers are all newcomers takes the stray count after 1.5 s, and keeps it. Viewers who later move between it and the others lose their place. `TestANewcomerDoesNotLeaveItsEdgeOnAStrayCount` is marked as expected to fail.
Until it ends, a stall sends what a hung source does, and then the newcomer is owed the stray count within 3 s. Changing back afterwards would renumber a viewer whose source is sound.
