# A saved take can still undo one that followed a rollback

**Found by** an independent test of the fixes.

**How it shows.** Take `main` in a mesh of three. Restart the publishers and all relays at once, the relays as dcde4000, and take `backup`. Upgrade the relays in turn. Viewers go back to `main` in either of these cases, in two runs of two each:

| Case | Cause, in `weighNumbered` | It passes if |
|---|---|---|
| The same operator had taken `backup` at the same relay before the first upgrade | Both takes have version 1, so the new one equals the one that is saved as replaced | Another operator makes it |
| One relay was rolled back before `main` was taken, and is upgraded first | It stamps the new take just above its own older file, and the next relay's file outranks that | All are rolled back together |

**What to do.** Take the source again after the upgrade.

**Test.** Both parts of `TestATakeThatFollowedARollbackOutranksEveryFile` are marked as expected to fail.
