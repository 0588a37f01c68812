# A viewer that has had a signal throws away up to 30 s of a new count (partly open)

**Found by** a tester of the libraries.

**How it showed.** A relay and its lone source, which counts from 0, both restarted after 26 s. A joiner played from 2.2 s. Go and browser viewers that had been watching stayed `unavailable` until 28 s, with no `renumbered`.
After a browser publisher's camera came back, a viewer stayed `ended` for 12 to 14 s in the same way.

**Cause.** A relay that knows of no earlier count cannot say `renumbered`. The libraries took a lower number for a source that merely lags, unless it was 30 s behind, and went by numbers alone.

**Fix.** In both libraries, a lower number whose group was born over 4 s after the last one delivered is a new count, if one that began at 0 or 1 since then could have reached it. After a signal it means `renumbered`, unless the count will have caught up within 3 s or one group.
The last delivered number never means that, since a stalled source may send its last group again to a relay that dates it as new.

**Test.** `TestALowerNumberAfterASignalIsANewCountIfItIsNewer` in `internal/policy/move`, whose traces the browser library replays.

**Tried.** Taking any lower number that was born so late for a new count. A tester who read that fix had an undeclared standby trail by 14 s, killed the main source, and restarted the standby's ingress.
Viewers got a false `renumbered`, and then up to three groups that they had already had, 16 s old.

**Still open, and impossible.** A source that starts again from a higher number, under 30 s behind the old count, is waited for until it has caught up. To a relay with no history its groups have the same numbers and dates as that standby's,
so the library has the same events in both. Waiting costs time, and the other answer repeats stale groups. That case of the test is marked as expected to fail.
A new count that is within 3 s or one group of the old is still waited for, which loses those groups.

**Narrowed since.** `hitless publish` [no longer starts a new count](../numbering.md), so this is left to other sources.
