# A standby's slow start numbered it ahead for good

**Found by** the independent recorded check.

**How it showed.** A standby with times of its own had its input held up for 2.5 to 4 s within its first group, and then caught up. The healthy main source passed for stale, and viewers were dark for 21 s, or got a whole group twice at a later failover.

**Cause.** The source was put on its partner's clock by the sample that ended its wait, which was the first of the backlog. A backlog was only noticed if it gained on the very first sample. Nothing compared the two afterwards.

**Fix.** A source is placed by its promptest sample. If it turns out to be ahead all the same, it [gives way](../following-a-partners-clock.md) before any edge sees that.

**Tried.** Counting any gain on the sample before as a backlog was reasoned through and dropped: input that comes in bursts would be held for ever.

**Tests.** `TestAStandbyThatIsHeldUpAsItStartsHarmsNobody` and `TestAStandbyThatStartsLateAndThenCatchesUpGivesWay`, seeded, in `test/feeds`.

**What is left.** A standby that is late from its first picture, and stays so, is taken for on time. Nothing shows otherwise.
