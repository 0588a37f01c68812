# A new count behind a long link changes source twice too often

**How it showed.** In the simulator, with mixed seed 730017523. The viewer has a budget of 10 s, its edge is behind a link that has become 295 ms longer, and the undeclared source in use starts again with other numbers.
The edge takes the other source, goes back to the first as "late", leaves that as "silent" 300 ms later, and fails back after 11 s. That is one more change than P5's check allows. It is older than the fixes for narrow links.

**Found by** a sweep of fresh seeds.

**Cause.** The new count's cached groups came in one burst. In the middle of it, the next group was long overdue and the other source's copy was in the cache, so that took over.
It needed a round trip of the long link to send more, and lost the next group.

**Fix.** A route that has supplied a late group within the last 55 ms keeps the next (`aboutToFinish`, [since deleted](../splicer-rules.md)).

**Test.** `TestANewCountBehindALongLinkSettlesOnOneSource` in `internal/check/sim`. Of 200 scenarios near it, 188 failed and none does.

**Cost.** A standby that is over a group ahead of a late source takes over up to 55 ms later.
