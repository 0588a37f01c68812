# The route to a damped source that is away is shown as `active`

**Found by** the drill `faults/random.yaml`, once.

**How it showed.** A source that had been flapping was killed, and 5 s later so was the other. For a moment `/routes` at one edge called the first `active`, and the drill reported a route that had been dead for over 5 s.

**Cause.** A damped source stays listed, as `unstable`. When the source in use died, the edge looked for the damped one by another path. It showed that path as `active` from when it chose it, before any answer.

**Fix.** A route is `active` only once its source has been reported live.

**Test.** `TestADampedSourceThatIsAwayIsNeverShownAsActive` in `internal/core`, where it showed 120 ms after the second death.

**Cost.** None. A route that has been chosen shows as `standby` until it answers.
