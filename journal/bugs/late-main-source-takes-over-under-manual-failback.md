# Under manual failback, a main source that starts late takes over by itself

**Found by** an independent test of the operator's tools.

**How it shows.** Only the backup starts. When the main source comes 25 s later, viewers move to it with no take.

**Cause.** Only a source that a relay had seen could count as failed.

**Fix.** A source that connects while a partner has worked for a group and 3 s ranks behind it, unless an operator has taken it.

**Test.** `TestAMainSourceThatStartsLateWaitsForATake` in `internal/core`.
