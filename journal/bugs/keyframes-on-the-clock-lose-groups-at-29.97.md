# With no fault, the recipes lose a group a minute at 29.97 frames a second, and exit at 59.94

**Found by** a tester of the clients and connectors.

**How it showed.** Keyframes were forced every 2 s, as the manual says. At 29.97 and 23.976 a group was dropped about once a minute. At 59.94 `hitless publish` exited within 70 s.
A backup that joined later could count 25 groups apart.

**Cause.** Such keyframes are 2.002 s apart 16 times in 17, and then a frame less. If they lay over a frame from a multiple of 2 s, as MPEG-TS's offset or AAC's priming puts them,
one such step set a grid of 2.002 s for good. The tests had only keyframes on the multiples.

**Fix.** The guess is gone. Numbers go by `--group` alone, and the grid follows each keyframe that is under a frame from where it was expected. A fragment that holds a whole group may be such a part of a frame short.

**Tests.** `TestKeyframesOnTheClockCostNoGroupAtAFractionalRate` and `TestAPairOnTheClockComesToAgreeAtAnyPhase` in `internal/clients/grouping`.

**Cost.** A source at such a rate with the default `--group` can count differently from the last release, so both of a pair are upgraded together. A pair with a keyframe every 60 frames
now needs the `--group 2.002s` that the manual asked for: without it, one drifts by a number every 33 minutes against a partner that starts later. The publisher warns of that.
