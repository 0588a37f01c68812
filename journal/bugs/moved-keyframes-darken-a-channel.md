# A splice that moves the keyframes earlier takes a channel off the air for 26 s

**Found by** a tester with real encoders and players.

**How it showed.** Keyframes came at 0, 2, 4, 6, 7.88, 9.88 s and so on, and viewers got `unavailable`.

**Cause.** Numbers go by timestamps, so that a pair agrees, and every later group began 1.88 s into its period. The timetable went by numbers, and called that lateness.

**Fix.** A publisher's timetable believes a step of less than a period, once, as soon as a frame comes when its timestamp says. `hitless publish` holds the first moved group back until the next keyframe, so that may be a frame of a later group.

**Test.** `TestBoundariesThatMoveAreNoLateness` in `internal/core`.

**Cost.** The group that was held back is skipped. Relays see the dates slip, and hold back 0.5 s of a pair's budget from then on.

**Tried.** Taking the old grid's nearest number split a pair whose receivers had started on either side of the splice.
Asking that the first moved group be punctual passed the test in virtual time, which held nothing back, and left the real outage as it was. A tester who read that fix found it by running the first reproduction again.
