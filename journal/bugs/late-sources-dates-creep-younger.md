# A late source's dates crept younger

**Found by** a drill under load, once.

**How it showed.** The main source had run at 95% of real time for 85 s. A Go viewer that was slow to read was then given one of the standby's groups, under 1 ms over its budget.

**Cause.** Every timetable moved 1 ms later each second, in case its encoder's clock was slow. A frame that comes on time takes that back, but a late source sends none.
So its lateness, and its lead over the standby, wore off at that rate. The library keeps 40 ms in hand. The drill was not brought back, so this is the one cause that was found to fit it.

**Fix.** A slow clock shows as lateness that creeps up. `timetable/drift.go` allows for it only down to the least lateness of the 10 s before, and not at all while that was 300 ms or more.

| A source that is | Dated too young, before | Now |
|---|---|---|
| A tenth slow, for 3 minutes | 194 ms | Under 50 ms |
| 0.2 s late, for 5 minutes | 200 ms | Under 50 ms |

**Tests.** Those two cases of `TestDates` in `internal/core/timetable`, and `TestASlowSourceKeepsItsLeadOverTheStandby` in `internal/core`.

**Cost.** One frame that comes up to 300 ms sooner than all others now ages the track by that much until jitter wears it off, where it took five minutes at most. Up to 20 ms is still lost when lateness begins.

**Considered.** Stopping the allowance only above 300 ms leaves the second row. Stopping it 20 s after the last frame that was on time would soon stop it for a clock that is 0.1% slow on an uneven line.
