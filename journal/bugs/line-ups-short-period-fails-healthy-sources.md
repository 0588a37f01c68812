# A short period in the line-up fails healthy sources

**Found by** an independent test of the operator's tools.

**How it showed.** With `period: 20ms` listed for the sound, two publishers of 2 s groups were `stalled` for half of each group. `off_air` came and went,
and under manual failback the mesh recorded 21 failovers in 40 s.

**Cause.** The ingress dates a track by the period that its source declares, but its monitor judged a stall by the listed one.

**Fix.** The monitor goes by the period in the track's report, which is the listed one only if the source declares none. A listed period that is too
long no longer delays the alarm either. It costs nothing.

**Test.** `TestASourceIsJudgedByItsOwnPeriodWhateverIsListed` in internal/core/monitor.
