# A new count behind a long link changes source twice too often (open)

**How it shows.** In the simulator, with mixed seed 730017523. The viewer has a budget of 10 s, its edge is behind a link that has become 295 ms longer, and the undeclared source in use starts again with other numbers.
The edge takes the other source, goes back to the first as "late", leaves that as "silent" 300 ms later, and fails back after 11 s. That is one more change than P5's check allows. It is older than the fixes for narrow links.

**Found by** a sweep of fresh seeds.

**Cause.** Not established. The two needless changes fall within one round trip of the long link, while the requests and withdrawals of the catch-up are still on their way.

**Test.** `TestANewCountBehindALongLinkSettlesOnOneSource`, expected to fail. No fix was tried.
