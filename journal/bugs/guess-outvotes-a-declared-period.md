# A wrong guess outvotes a declared period, and makes groups stale

**Found by** a tester of the links, in the simulator, and a tester who read the fix for a standby's backlog.

**How it showed.** A standby with a period in its URL reconnected four times, and the healthy main source was stale for 20 s. A lone lite-04 source with one, whose first groups were a backlog, was unavailable.

**Cause.** For a source that states no births, the ingress takes the earlier of the declared timetable's date and the estimator's. The estimator went by a period of its own that was far too short.

**Fix.** It counts early stalls by no less than the declared period. Its dates are ignored while its period by arrivals is a tenth shorter than that.

**Tests.** `TestABacklogsPaceDoesNotOutvoteADeclaredPeriod` in `internal/core`, and the simulator's `flapping-standby-keeps-its-declared-period`.

**Cost.** None known.
