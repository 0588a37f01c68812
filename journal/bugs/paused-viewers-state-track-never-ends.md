# A paused viewer's state track never ends

**Found by** an independent test of the fixes.

**How it showed.** A viewer was paused while the state changed, its relay restarted and the channel ended. It got `ended` for video, and `unavailable` for the state.

**Cause.** A library tells a relay when its programme was last on the air, and reckoned that from the last delivery. A state is never stale, so one that had waited in the socket put that time after the end.

**Fix.** For a state, both libraries go by when the relay wrote it.

**Tests.** `TestAStateThatWaitedInASocketHidesNoEnd` in `client`, and one in `web/test/driver.test.ts`.

**Cost.** None.
