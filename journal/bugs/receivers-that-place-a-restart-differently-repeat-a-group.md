# Receivers that place a restart differently repeat a group

**Found by** the random stories of `test/feeds`, in one seed of 400.

**How it showed.** An encoder restarted, with a new connection to only one receiver. For a second their shifts were 1.5 s apart, and viewers got the first group from each, under two numbers.

**Cause.** Two groups were taken for one feed's only if their dates agreed within 1.15 s. One ingress dated its group by the old connection's numbers.

**Fix.** Groups that are whole periods apart on the feed's clock, and not with their shifts, have the same keyframes. Their dates may then differ by up to a period, at edges and in both libraries.

**Test.** `TestAGroupAfterAShortStepBackIsNoRepeat` in `internal/format/fmp4`, its twin in `web/test/stretch.test.ts`, and `TestAFarStandbyThatIsAheadAtAHealIsNotPlayed` in `test/feeds`.

**Cost.** Two encoders that start from the same timestamp less than a group apart pass for one feed, so a change between them skips a part of a group where it would have repeated the rest.

**What failed at first.** The rule also held across a restart that lost 1.4 s, so the new groups seemed that late. The sweep showed it in one seed of 600. Where the shifts explain the dates, it now serves only to find a repeat, and dates nothing (`TestTimesAreNotComparedAcrossALossOfTime`).
