# An upgrade of all relays at once undoes a take that followed a rollback

**Found by** an independent test of recent fixes and untried encoders.

**Open.**

**How it shows.** Take `main`. Roll relays and publishers back to dcde4000 all at once, and take `backup`. Upgrade the relays all at once, while the publishers run on. Every relay has the take of `main` again, and viewers follow it. They stay on `backup` if the upgrade goes one at a time, as the runbook advises, or if the publishers ran through the rollback.

**Cause.** Only a running older relay's take [beats a file of another series](saved-take-still-beats-one-after-a-rollback.md). The publishers' copy comes through `Recall`, which `weighNumbered` does not lift, so its version of 1 loses to the file's stamp.

**Test.** `TestAPublishersTakeThatFollowedARollbackOutranksTheFile`, in `internal/core/route`, is expected to fail.

**Why it is open.** A publisher that was away since before the first upgrade brings the very same take, and must then lose to the file. No fix was built.
