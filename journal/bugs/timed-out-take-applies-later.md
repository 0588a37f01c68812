# A take that timed out replaces a later one

**Found by** an independent test of the operator's tools.

**How it shows.** A take at a paused relay fails after 10 s. The operator takes another source elsewhere. When the relay wakes, it carries out the first take.

**Cause.** The relay numbered a take when it read the request.

**Fix.** The command stamps the take, so it loses however late it is read. It reads the relay's take first, so a relay that already hangs is sent nothing. If the take was sent and not answered, the error says that it may still apply.

**Test.** `TestATakeThatWasHeldUpGivesWayToALaterOne` in `internal/core`.

**Cost.** A take needs one more round trip to the admin port.
