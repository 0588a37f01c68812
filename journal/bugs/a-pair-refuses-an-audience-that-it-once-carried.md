# A pair of relays refuses an audience that it once carried

**Found by** a second reader of the tests that were changed for the [room to move](crowded-relays-pause-breaks-the-three-seconds.md). It is open.

**How it shows.** `bench/pinned-drill 2 scenarios/fanout/dead-neighbour.yaml` breaches P4: 1,750 of 3,750 newcomers are refused by two relays of two cores. Nobody who is admitted skips or freezes.

**Cause.** The room to move admits 1,000 at each. The scenario was changed so that those who stay list no other relay, but it breached then too, so the change is undone.
One run each of that variant, on a machine whose other cores were busy:

| Relays | Kept waiting | P4 |
|---|---|---|
| First release | 0 | Held |
| Just before the room to move | 185 | Breached |
| With it | 368 | Breached |

The room to move does not apply there. The [lower limit for the cores](full-core-that-slows-breaks-the-promises.md) is the likely cause, which was not traced.

**Why it is open.** Both limits keep P2 for those who are watching. To admit more takes cheaper moves and sends.

**Test.** That scenario, and the seven of `TestCrowds` that are expected to fail on two cores.
