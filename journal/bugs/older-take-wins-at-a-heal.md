# An older take or release beats a later one when a cut heals

**Found by** an independent test of the operator's tools.

**How it shows.** Take and release at a relay that is cut off. Ten seconds later, take the backup at another. At the heal, viewers return to the main source. The later take also lost to one whose holder's name sorted last, to an older failover under manual failback, and to any older take if it was made at a relay that had restarted while cut off.

**Cause.** Takes were ordered by a counter, so the side with more commands won.

**Fix.** The command stamps a take with its clock. See [Takes](../takes.md).

**Test.** `TestTheLaterTakeWinsWhenACutHeals` in `internal/core`. `TestTheOperatorHasTheLastWord` in `internal/check/sim` sweeps it.

**Cost.** Across a cut, the order of two takes depends on the operators' clocks.
