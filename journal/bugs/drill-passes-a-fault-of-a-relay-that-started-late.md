# A drill passes a fault of a relay that had not started

**Found by** an independent test of the operator's tools.

**How it shows.** One shard of `drill relays` starts 14 s after `--start`. Its relay, the main source's ingress, was to be killed from 8 to 11 s. `drill judge` exits with 0, and reports a crash with a hit of 0 ms, though no viewer failed over. Sources or viewers that start as late make the run `VOID`. dcde4000 passes it too.

**Cause.** The relays' part records neither when it started nor when it struck, and `gaps` takes the time of each fault from the plan.

**Fix.** The relays' part times every fault and take that it applies, and records those that were late. So a part that is paused counts too. A relay's late start counts as time in which it did not answer. Either makes the run `VOID`.

**Test.** `TestADrillIsVoidIfARelayStartedAfterItsFault`, in `test/e2e`.
