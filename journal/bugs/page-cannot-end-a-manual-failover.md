# The live page cannot end a manual failover

**Found by** an independent test of the operator's tools. It was never released.

**How it showed.** After a failover under `failback: manual`, the Automatic button was disabled, though `hitless take --auto` worked.

**Cause.** The button needed a take, and a failover is no longer one.

**Fix.** It is enabled for any channel, as the command is.

**Test.** `test/interop/desk.test.ts`.

**Cost.** None.
