# A restart darkens a pair whose feed had become late

**Found by** an independent test of the clients.

**How it shows.** The feed of both receivers lost 0.4 s and was then 2.5 s later, which they forgave. 14 s on, its encoder restarted on the same UDP port, and was away for 1.1 s. Viewers got no video for 29 s, and `unavailable`.
So they did after 2.1 and 3.65 s away, but not after 0.6 or 2.4 s. Without the earlier delay, playback goes on.

**Cause.** By the code, a step's shift is rounded up to 0.5 s, so the feed seems to gain up to that much. `pace.frame` takes a gain of over 0.3 s for a backlog, and withdraws the whole pardon. Both sources are then late until they have kept pace for 20 s.

**Fix.** A publisher that moves its times tells its tracks, by `Track.Advance`. For two groups, so much gain shrinks the pardon and does not withdraw it. That alone left a splice dark where the ingress shared the pardon, so an ingress now accepts a smaller one at a break in the groups.

**Test.** `TestARestartKeepsThePardonOfAFeedThatBecameLate` and `TestAPardonOutlastsEachKindOfStep`.

**Cost.** A backlog that drains just after a step is noticed only once it has gained 1.5 s more, plus the size of any move.

**That left a race,** which failed the test's splices in about a third of runs on a few cores. A publisher may date the first group after the step before its frames have shown the gain. The ingress then excused nothing, and withdrew its own pardon.
It now excuses up to 1 s, for two groups, at any break across which the publisher keeps its pardon. Before, 19 runs of 48 failed; after, none of 256. Excusing every smaller date, with or without a break, still failed 4 of 64.
The cost is that after such a break, only the publisher notices a backlog that drains by under 1 s. No tester has tried this last change.
