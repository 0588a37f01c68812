# A finish during a cut counts as a loss

**Found by** an independent test of the core, with real processes, and earlier by the outside check with a paused relay.

**How it showed.** The standby finished during a cut of 4 s, and the main source 10 s after the heal. Both relays said `unavailable`.

**Cause.** A relay ignored the finish of a source whose record it had dropped, and ignored every name in a roster that it already knew.

**Fix.** The ingress writes the source's [last word](../last-words.md) with a higher generation, and relays exchange words when a link opens.

**Tests.** `TestWhatASourceDoesBeyondACutCountsAtEveryRelayOnceItHeals` in `internal/core`; `TestEveryRelayKnowsWhetherAllSourcesFinishedWhateverItMissed` in `internal/core/route`.

**Cost.** New items in mesh protocol 6. Across a relay of protocol 5, a finish is still missed if the cut outlasts it by 10 s.
