# A recording lists a break twice after a stall

**Found by** an independent test of the recorder.

**How it showed.** After a stall of 13 s in a break, the playlist had a second start for it, which never ended.

**Cause.** A restated cue was dated by the current run's origin, and so got a second name.

**Fix.** A cue is saved when its time has come, and dated by the run that its splice is in.

**Tests.** `TestABreakIsListedOnceAfterAnyStall`, in `internal/clients/record`.

**Cost, and what is left.** A cue that is announced ahead waits in memory, and a recorder that restarts has it only from the groups that restate it.
