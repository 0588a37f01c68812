# Events stop with no signal after their numbers go back

**Found by** an independent recorded check, and independent tests of the core and of the clients.

**How it showed.** After a restart, video got `renumbered` and cues got nothing. A source that counted captions from 0 again lost the first ones. A viewer who moved to a standby with lower numbers lost 19 s of events.

**Cause.** Each track judged its own count, by rules that need a period. The libraries acted on lower numbers only after a signal.

**Fix.** At first such tracks were told `renumbered`. Now edges and libraries raise the numbers, and a library that moves asks for all fresh events; see [the design](../events-by-content.md).

**Test.** `TestCuesGoOnWhenTheirChannelsTimesGoBack`, `TestEventsGoOnWhenTheirCountRestarts` and `TestEventsThatEachSourceCountsItsOwnWayComeFromTheLead` in `core`. `TestEventsGoOnUpwardsAtARelayThatCountsLower` in `policy/move`.

**Cost.** A mover is sent up to 4 s of events again.
