# Viewers stay at an edge whose link has slowed, and lose every other group

**Found by** a tester of the core, with real processes.

**How it showed.** A pair sent 3 Mbit/s, and an edge's only link fell to 2 Mbit/s. Go and browser viewers there waited 8.2 s, and then got every other group for as long as the link was slow, with no signal.
Their second relay had every group on time.

**Cause.** A punctual sign of life from a relay that lacks the group passes for word that the source is late, and a late source is no reason to move. The edge says `cut off` only for a path that is broken or in doubt, not for one that sheds.

**Fix.** In both libraries, after two holes in a track within 15 s, that word is not believed for 6 s. The next group that is overdue is then asked of another relay (`noteSkip` in `move/subscription.go`).
In the same run every viewer moved after losing three groups, and lost none after that.

A hole counts only if the group after it came within 100 ms and half a round trip of the relay's notice. The first version counted every hole, and a tester who read it found that this harmed narrow lines.
With 1.4 times the bitrate, two short groups and a source's pause of 1.5 s then cost three to five more groups and an `unavailable`, since two relays' copies filled the line.

**Tests.** `shed_test.go` in `internal/policy/move`, two of whose traces the browser library replays.

**Cost.** If it is the source that keeps losing groups, or every path is slow, each viewer asks other relays in vain once a minute, and those fetch the channel meanwhile.

**Still open.** The first wait of up to 8 s and those three groups. At a tenth to two fifths of the bitrate, viewers move after 5 to 6 s and two skips, as they did.
Viewers whose own line is tight stay. So do those of a relay that has 500 or more, since a source that loses groups would set them all dialling at once.
`TestARelayThatLosesGroupsIsLeftAtOnce` and `TestACrowdLeavesARelayThatKeepsLosingGroups` are marked as expected to fail.

**Not reached.** Only the edge can tell a slow link from a late source in time, from its source's reports and the link's backlog. It could say `cut off` when every route sheds.
But a viewer that hears that waits at every relay of its list. Where the narrow link is the ingress's, all of those would then fetch the channel through it, so this needs a gentler notice.

**Fixed since.** The edge sends that gentler notice, `behind`. A viewer then makes a planned move to one other relay, within a period or its crowd's size in milliseconds, and stays if that relay is behind too. It waits 8 s before the next, doubling to 10 minutes.
The counting of holes is gone, so a viewer of a relay that has not been upgraded stays. On real processes (`TestSequences/edges-link-slows`), with the link at two thirds of the bitrate, six viewers in two runs skipped nothing, and had one group up to 1.4 s late.
Both marked tests pass, with a model relay that sends the notice. A crowd of 25,000 still takes up to 25 s to leave, which was not run.

**Once open at two fifths of the bitrate.** The notice comes 1.4 s or more after the link slows, which is often too late. On real processes, with a 1 Mbit/s channel and the fault at six times in a group,
four broke P2: the worst viewers skipped two groups and resumed after 5.5 s. At 2a768fc0 three did, resuming after about 3.4 s. ae1f77f5 broke it in three of three, after up to 7.4 s.
At 69efab40, after [more work on it](slow-link-that-drops-packets.md), the same four broke it, and the worst resumed after 4.8 s.

**That is fixed.** The notice was in time, but even one viewer then waited up to a period. Only a crowd does now. All six runs on real processes keep the promises.
The test is `TestViewersLeaveAnEdgeWhoseLinkFallsBelowTheBitrateInTime` in `internal/check/world`, and [narrow-kinds](../narrow-kinds.md#slow-links) has the figures.
