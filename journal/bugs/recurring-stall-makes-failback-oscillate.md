# A stall that recurs makes failback oscillate

**Found by** simulating [a source that is late now and then](../damping.md).

**How it shows.** A source's relay pauses for about 1 s every 20 to 60 s, or the source lags by 0.8 s as often. Viewers change source 5 to 9 times in five minutes, in all of 16 seeds.

**Cause.** The hold before a failback only doubled, from 6 s. The judge started its count again at each fault.

**Fix.** A source that stalls again within two minutes of a failback must be punctual for two minutes. No seed now has more than four changes. The judge allows three returns to such a source in five minutes.
Excusing every relapse that follows a false alarm left 12 of the 16 failing, since a brief stall in mid-group passes for one. Only an outage of seconds is now excused.

**Test.** `TestASourceThatRelapsesIsNotTakenBackForMinutes` in `internal/check/sim`.

**Cost.** Viewers stay on the standby for longer. Failovers and takes don't wait.
