# After both relays of a pair pause, half of their viewers stay dark

**Found by** the check of the promises from outside. It came with [the room to move](crowded-relays-pause-breaks-the-three-seconds.md).

**How it showed.** 6,000 viewers were offered to two relays of two cores, which admitted 2,000. Both paused for 16 s, and one woke. It served 1,011 of those and 1,000 newcomers.
The other 989 got nothing in the next 24 s, while its cores were a fifth busy.

**Cause.** A viewer that had been dark for 8 s dialled as a newcomer. The relay was closed to those, since it [kept room at its paused twin](newcomers-are-refused-for-a-twin-that-is-not-there.md).

**Fix.** In both libraries a viewer that has had a group dials as a mover, however long ago that was. With [spares counted](a-pair-refuses-an-audience-that-it-once-carried.md) too, the scenario held for all 6,000.

**Test.** `TestAViewerThatWasWatchingComesBeforeNewcomersAfterAnOutage` in `internal/policy/move`, whose trace the browser library replays.

**Cost.** Viewers who return from a long outage or a sleep can use the room that is kept for a neighbour's failure. No seat is reserved for them, so newcomers who are quicker can still take the newcomers' share.
