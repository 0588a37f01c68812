# A leap in the timestamps takes a healthy channel off the air for 24 s

**Found by** a second judge from outside, with its own workloads.

**How it showed.** Both sources sent every frame on time, and their timestamps leapt 1.5 s or more within a group. Viewers got `unavailable`. So they did after a step back, or any step at a frame a second, from undeclared sources.

**Cause.** No frame comes before its time, so the frame after the leap moved the timetable earlier for every later group. The estimator placed the frame after a break on top of a group's only frame, and took a step back for lateness.

**Fix.** A step that neither the wait nor a usual step explains is no time. A group with all its frames that is on time by its number shows that timestamps stepped back.

**Test.** `TestALeapInTheTimestampsCostsNothing` and `TestABacklogIsOldThoughItsTimestampsLeap` in `internal/core`.

**Cost.** None known. A publisher states its own dates, so one that is built with the Go library needs the new library.
