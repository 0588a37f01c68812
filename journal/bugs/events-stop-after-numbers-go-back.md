# Events stop with no signal after their numbers go back

**Found by** an independent recorded check, and independent tests of the core and of the clients.

**How it showed.** After a restart, video got `renumbered` and cues got nothing. A source that counted captions from 0 again lost the first ones. A viewer who moved to a standby with lower numbers lost 19 s of events.

**Cause.** Each track judged its own count, by rules that need a period. The libraries acted on lower numbers only after a signal.

**Fix.** Events are renumbered with their video, and also when the lead sends a new event below the last. A library that moves asks for all fresh events, and signals a lower number that was born after its last. See [the design](../events-follow-the-lead.md).

**Test.** `TestCuesAreRenumberedWithTheirChannel`, `TestARestartedCountOfEventsIsRenumbered` and `TestEventsThatEachSourceCountsItsOwnWayComeFromTheLead` in `core`. `TestAMoverIsToldAtOnceOfEventsThatCountLower` in `clients/move`.

**Cost.** A mover is sent up to 4 s of events again.
