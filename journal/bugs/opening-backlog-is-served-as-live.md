# A lone source's opening backlog was served as live

**Found by** the independent recorded check.

**How it showed.** An encoder opened with 12 s of backlog, at 5 or 20 times its pace. Viewers got groups up to 12.4 s old, with stated ages under 3 s.

**Cause.** The publisher waited for a backlog to end only when it had to estimate its place. It also told its tracks of each arrival just before it wrote that sample, so later and prompter ones came too late to date the first groups.

**Fix.** Every input waits at its start until it has stopped gaining on the clock. All that was held is then dated by the promptest of it, and so are the run's dates.

**Tests.** `TestALoneSourcesOpeningBacklogIsNotServedAsLive`, seeded, in `test/feeds`.

**Cost.** An encoder that opens with a burst, as ffmpeg does after it has analysed its input, goes on the air up to 0.5 s later.

**What is left.** A backlog that shrinks at under 1.12 times its pace can't be told from a fast clock, and its first groups pass for live.

## The wait kept a standby off the air

An independent test opened a source 1.7 s late, and made that up at 1.14 times its pace. It sent nothing for 12 s, so a failover to it took 7 s and skipped three groups. The fix above caused that, and it was never released.

A source now waits only while no partner is on the air. Edges date its groups by the partner's. One that has to be placed by the clock waits as it always has. The test is `TestAStandbyThatIsSlowToCatchUpStandsIn`.

A lone source still waits until it has caught up. Its first seconds are the same whether it is 1.7 s behind or a minute, and freshness wins.
