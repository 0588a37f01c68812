# A drill blames a breach on a fault of long ago, and accepts a false `renumbered`

**Found by** a run at full size, and by the test that was written for it.

**How it showed.** About 2,975 of 2,981 breaches were listed under one fault, though they came of another relay's trouble 40 s later. A viewer that was told `renumbered` with no cause could get its groups again, and the drill passed.

**Cause.** A breach went to the channel's last fault, however old. Only the simulator's judge checked that signal.

**Fix.** A fault is blamed for 30 s from its start or end, and a gray one also while it lasts. Later breaches are listed under no fault. That signal is now recorded, and is a breach of P1 unless the scenario has renumbered a source.

**Test.** `TestABreachIsNotBlamedOnAFaultOfLongAgo`.
