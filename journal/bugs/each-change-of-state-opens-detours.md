# Each change of state opens detours

**Found by** the sweep with events, at seed 990002.

**How it showed.** On links with jitter, 87 feeds were open where the plans needed 40, and each carried the state.

**Cause.** A state track looked for other paths as soon as its latest group was unfinished. It is so for a moment at each change.

**Fix.** A change has 350 ms to cross, as a track's first value has.

**Test.** `TestChangesOfStateOpenNoDetours` in `internal/check/sim`.

**Cost.** A change that a broken path holds up is looked for that much later.
