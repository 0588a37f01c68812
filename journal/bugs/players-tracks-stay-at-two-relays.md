# A player's tracks stay at two relays after an outage

**Found by** `test/interop/page-outage.test.ts`, which passes in some runs.

**How it showed.** After an outage of both sources, one player counted as a viewer at each of two relays for a minute. It lost nothing.

**Cause.** In an outage each track asks both relays, and stays at the one that answers first. The page's log shows the picture staying at one and the sound at the other. Each relay's count is right for itself.

**Not fixed.** The tracks would have to gather at one relay, which is a new rule in both libraries' `move`. That waits for the redesign of how a site settles. The last step of the test is marked.
