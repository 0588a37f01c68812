# A few viewers on slow lines shut a nearly empty relay to everybody

**How it showed.** 14 viewers on lines of 800 kbit/s asked for 2 Mbit/s, at a relay on loopback where two others played. All 14 were ended with `overloaded`, and so were 30 newcomers on perfect lines,
for the remaining 20 s of the drill. One session of twelve screens on a slow line was turned out in the same way, and made the others' groups 0.75 s late. The released relay served all who could play.

**Found by** a tester who read the fix for [an overfilled port](overfilled-port-never-recovers.md), which caused it.

**Cause.** Lost groups were taken for proof of a full port, whoever lost them and whoever played meanwhile. A relay's first audience is always twice what it has carried.

**Fix.** They are now only a reason for a trial. Some of the sessions that lose their groups anyway are sent none, and the rate is cut only if the others then play. There is no trial for fewer than eight sessions,
while anybody else plays such groups steadily, or with `egress`. Groups are weighed by their bits, so that sound hides nothing. In those drills, and with 30 slow viewers alone on every transport, nobody was then refused.

**Tests.** `TestViewersWhoseOwnLinesAreTooSlowAreNotTakenForAFullPort` and `TestALineThatSomeShareIsNotTakenForThePortWhileAnotherViewerPlays`, in `internal/session/admit`.

**Cost.** Stock viewers on a port that really is overfilled play again after 14 to 18 s, where one drill had shown 8. A viewer whose line heals while it is left out waits for the trial's end, up to 18 s.

**What failed.** Any one finished group as a sign that the port is well: on a full port some are lucky, which put the trial off by 18 s. And stock viewers subscribe anew after each signal,
so losses are remembered for the session, and a group that is given up as hopeless counts at once.

**Open: not reached.** Without `egress`, if a relay's whole audience is behind one slow line, that line is taken for its port, and newcomers on other lines are refused until [the rate has risen again](low-port-rate-stays-low.md).
`TestALineThatTheWholeAudienceSharesKeepsNobodyElseOut` is expected to fail: 7 of 10 are refused, and none if one other viewer was playing. It has been shown only in virtual time.
Every send, answer and loss is the same as behind a port of that rate, where those newcomers must be refused. Only sending to one would tell, and on a full port that is at the others' cost. That was not tried.

**Fixed since.** [The trial is gone](../one-measure.md), and that test is unmarked. Probes can still find the rate of a line that the whole audience shares, as they would a port's.

That rate outlasted its audience, and refused the next crowd. A relay that is empty now forgets it when a viewer comes from another network, if the whole audience was on a few (`admit/sharers.go`).
Forgetting it always would break `TestASmallPortIsNotOverfilledAfterAQuietSpell`, whose sends and answers are the same until the crowd is in. The tests are `TestARateThatOneNetworkShowedIsKeptOnlyForThatNetwork` and `TestALineThatAnAudienceSharedKeepsNoLaterCrowdOut`.
A later crowd from the same network is still refused, 27 of 30. `TestALineThatAnAudienceSharedKeepsNoLaterCrowdOfItsNetworkOut` is marked as expected to fail.
