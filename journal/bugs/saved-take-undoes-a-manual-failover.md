# A second upgrade undoes a manual failover

**Found by** an independent test of recent fixes and untried encoders.

**Open.**

**How it shows.** Under `failback: manual`, take `main`, and roll the relays back to dcde4000 one at a time. `main` crashes and returns, and viewers stay on `backup`. Upgrade one at a time. Each relay returns to the take of `main`, and so do all viewers, though nobody took it again. One relay that was upgraded and rolled back is enough. They stay on `backup` with no earlier take, at a first upgrade, or if the relays only restart.

**Cause.** dcde4000 keeps a failover as a take with no holder. `after` ranks any operator's take above that, whatever its version, so the file's wins, and no `Failure` takes the other's place.

**Test.** `TestASavedTakeUndoesNoManualFailoverOfTheOlderRelease`, in `internal/core`, is expected to fail.

**Why it is open.** An older relay makes the very same take when the upgrade's own restart of an ingress causes a failover. Letting it win would undo a confirmed take in a plain upgrade. No fix was built.
