# A standby that is numbered a few groups ahead takes a healthy channel off the air (partly open)

**Found by** the check of the promises from outside.

**How it showed.** The standby restarted three groups ahead. The edge took the main source to be 6 s late and left it. When the standby was stopped, viewers had nothing for 20 s.

**Cause.** Counts within 30 groups were taken to be the same, and the earliest source sets the live edge.

**Fix.** A newcomer that leads a sound source by over 1.15 s is misaligned while that source supplies (`outvote` in `splice/count.go`). A source is sound if another has been in step with it and nothing has shown it late. If it fails, the newcomer takes over as usual.

**Tests.** `TestAStandbyThatIsNumberedAheadDisturbsNoSoundSource` and `TestAPunctualStandbyShowsThatASourceHasAlwaysBeenLate` in `internal/core`.

**Cost.** If both sources were late from their first frames and one restarts on time, the other stays the live edge. The `misaligned` alarm says that they differ.
No relay can avoid that, as a punctual pair whose standby restarts three numbers ahead sends the same. `TestASourceThatRestartsOnTimeShowsThatItsPairWasAlwaysLate` is marked as expected to fail.

**A first standby.** Nothing has borne the main source out, so viewers move to one that is numbered ahead. If it then stops, and the main source had kept pace for 20 s before it came and still does,
that is the live edge again after a group and 1 s (`reinstate`). Its ingress is told to forget the lag. P3 allows this even if the main source really is late, as a last source that has kept pace for 20 s.
Viewers play again when its numbers have caught up, or are `renumbered` after 6 s. `TestASourceThatKeptPaceIsServedSoonAfterAStandbyThatLedItStops` shows it.
An edge that has watched for less time, or came after the standby did, has the ingress's word for those 20 s: the flag *established* (`feed/pace.go`). The test is `TestAnEdgeThatHasJustComeIsToldThatASourceKeptPace`.
Only time in which an edge watches counts. A tester who read the fix found that the flag was also set while nobody did, for a standby that had been 5 s late beside a punctual source all along.
Its groups were served 5.5 to 7 s old as soon as that source died. That was never in a release, and `TestALateStandbyThatNobodyWatchedWaitsLikeAnyLastSource` shows it.

**Still open.** Viewers skip ahead when such a standby comes, and wait up to 6 s when it stops, or 20 s if no relay had watched the main source for 20 s when it came. Those cases of the first test are marked as expected to fail. No relay can avoid the skip and the shorter wait, as shown below.

Take two worlds with groups of 2 s. In one, the main source is on time and the standby is numbered three ahead. In the other, both are numbered alike, the standby is on time, and everything from the main source,
its connecting included, takes 6 s longer to reach its ingress. Every relay gets the same bytes at the same times in both, and wall clocks may be wrong by any amount. In the second, the main source's groups are 8 s old
and it is not the last source, so P3 forbids them. The edge must therefore move in both, which skips three groups. Numbers never fall, so when the standby stops, the main source has no group to give for 8 s.
If nobody had watched it for 20 s, it has never been a last source for that long, so in the second world P3 forbids its groups until it has.

An edge also waits up to 20 s if it is behind a relay of an earlier release, which drops the flag, or if it comes after the standby has stopped and no other edge saw that.

**Tried.** Calling a source sound after 20 s alone. A tester who read that fix started the main source 2.5 s late and a punctual standby 32 s later, and viewers got stale groups for good.

**Closed since, for two receivers of one feed.** Their reports give the feed's own time, and the edge [compares those](../copies.md). A receiver that is 1 to 10 numbers ahead then disturbs nobody (`TestAReceiverWithHigherNumbersDoesNotDisturbTheMainSource`). Two encoders with their own times stay as above.

**A line-up does not help.** Both worlds above have the same one.
