# Uneven groups come over the budget once the earlier source has died

**Found by** a tester of the core. 9e1a9ae has it too. It is [the same bug as for even groups](groups-over-budget-after-the-earlier-source-has-gone.md), whose fix left these out.

**How it showed.** An undeclared pair cut groups of 1 to 2 s, and the standby trailed by 450 ms. After the main source was killed, readers that nap got 31 of 501 groups at over 4 s.

**Cause.** The lead of a dead source was remembered by counting periods. A track without a steady one had neither that nor the doubt.

**Fix.** Such a track's groups carry the whole doubt of 0.5 s while a source of its pair is missing (`leadUnknown` in `splice/skew.go`). It stays so if the groups look even for a while.
Until the track is seen to be uneven, [the dead source's heir](standby-goes-dark-when-groups-change-length.md) keeps the lead. The tester's scenario then held.

A tester who read that fix found a gap that was never in a release. A standby that has fallen behind is no heir, and one scene cut leaves a track steady, so the lead was lost and there was no doubt either. Groups came 4.27 s old.
A source's lead now counts as unknown once its projected dates are later than the others' groups show (`leftBehind`).

**Tests.** `TestUnevenGroupsKeepTheirAgeWhenTheEarlierSourceDies` in `internal/core`, on 150 programmes, and `TestASceneCutAfterTheEarlierSourceHasDiedDoesNotHideItsLead`.

**Cost.** While a source is missing, late uneven groups have 0.5 s less of the budget, as a lone source's do.
