# A standby's last state never comes if it leaves just after the lead dies

**Found by** the sweep with events, a line-up and takes, at seed 2250046.

**How it showed.** The lead's ingress loses power. The standby changes the state 0.07 s later, and exits 0.3 s after that. Viewers kept the value before.

**Cause.** A value that comes within the skew of the lead's last may be older, so it waited until its source was seen to run on. This source had gone by then.

**Fix.** An ingress reports the last time at which its source's state stood (`Report.AsOf`), and the beats give the skew. Of sources that are lost, the edge serves the one that got furthest (`outlasted` in `core/state`). A standby that trailed is still not served.
At first it was, if the lead had just reconnected in mid-group, which dated its beat late. A beat now says whether a whole group bears it out (`TestATrailingStandbysLastStateIsNotServedAfterTheLeadHasReconnected`).
It also was if the standby had a backlog, which beats leave out. The reported time now allows for that (`TestALateStandbysLastStateIsNotServed`).
And an earlier value must have stood 0.15 s longer, since jitter once decided it (`TestAStateThatStoodAMomentLongerIsNotNewer`).

**Test.** `TestAStandbysLastStateComesThoughItLeavesJustAfterTheLeadDies` and `TestAStandbysLastStateComesThoughBothSourcesDieWithinTheirSkew` in `internal/check/sim`.

**Cost.** None beyond [those reports](state-goes-back-at-a-take-behind-a-slow-link.md).
