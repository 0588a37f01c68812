# A receiver that is paused across its encoder's restart stays behind the clock

**Found by** an independent test of the clients, with random feeds on real processes.

**How it showed.** The main receiver was paused for 4.3 s, and the encoder was away for 2.2 s of that. A group was 1.7 s out of step, and a cue came twice. A lone receiver was dark for 20 s more.

**Cause.** What had waited came all at once, so the step seemed to have no pause, and the shift lacked it. The timetable then also took the new boundaries for a leap, since the group before them had been later.

**Fix.** After a step within what has waited, the input is put on the clock once it keeps pace. A timetable believes later boundaries after a group that broke off.

**Test.** `TestAReceiverThatWasPausedAcrossARestartIsOnTheClock` in `test/feeds`.

**Cost.** Such input is held for 0.5 s.
