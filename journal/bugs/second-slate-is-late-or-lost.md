# A second slate's pictures were late, or lost

**Found by** the recorded check, in 9 of 21 random runs with two slates.

**How it showed.** The slate on the air died silently. The second's next two groups of pictures left the edge at an age of 3.7 s, against 2.7 s. With the half second of doubt that a new source's dates have, that could pass a budget of 4 s. Viewers then had no picture and no signal for 6 s. While a real source was coming back the age was 3.9 s, and one group was skipped. If the slate had been taken, a live group went on the air instead.

**Causes.**

- A slate's group waits 0.7 to 1 s for a real one. That counted from its arrival, so it was added to any wait in the failover between slates.
- If a file has B-frames and its channel has none, a slate's times of decoding end two pictures early. The ingress took that for an encoder's dropped frames, so edges waited 0.9 s for the dead partner's copy of each group. Sound had no such wait.

**Fix.** The wait counts from the group's end. An ingress doesn't suspect a slate's groups of ending early, since they come from a file.

With the first change alone, six channels on real processes had those groups at 2.95 s and lost none. But a taken slate still let a live group through in virtual time.

**Test.** `TestASecondSlateIsInTimeWhenTheFirstDiesSilently` in `test/feeds`. Of its 18 cases, four fail without the first change and three without the second.
