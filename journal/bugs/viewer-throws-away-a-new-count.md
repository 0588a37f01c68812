# A viewer that has had a signal throws away up to 30 s of a new count

**Found by** a tester of the libraries.

**How it showed.** A relay and its lone source, which counts from 0, both restarted after 26 s. A joiner played from 2.2 s. Go and browser viewers that had been watching stayed `unavailable` until 28 s, with no `renumbered`.
After a browser publisher's camera came back, a viewer stayed `ended` for 12 to 14 s in the same way.

**Cause.** A relay that knows of no earlier count cannot say `renumbered`. The libraries took a lower number for a source that merely lags, unless it was 30 s behind, and went by numbers alone.

**Fix.** In both libraries, a lower number whose group was born over 4 s after the last one delivered is no copy of an earlier group. After a signal it means `renumbered`, unless the count will have caught up within 3 s or one group.
The last delivered number never means that, since a stalled source may send its last group again to a relay that dates it as new.

**Test.** `TestALowerNumberAfterASignalIsANewCountIfItIsNewer` in `internal/clients/move`, whose traces the browser library replays.

**Cost.** A standby that trails by 10 to 30 s, at a relay that never saw its partner, looks the same as a restart. Its viewers now get `renumbered` and see those seconds again, where they waited.
A new count that is within 3 s or one group of the old is still waited for, which loses those groups.
