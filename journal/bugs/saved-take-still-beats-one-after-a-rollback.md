# A saved take can still undo one that followed a rollback

**Found by** an independent test of the fixes.

**How it shows.** Take `main` in a mesh of three. Restart the publishers and all relays at once, the relays as dcde4000, and take `backup`. Upgrade the relays in turn. Viewers go back to `main` in either of these cases, in two runs of two each:

| Case | Cause, in `weighNumbered` | It passes if |
|---|---|---|
| The same operator had taken `backup` at the same relay before the first upgrade | Both takes have version 1, so the new one equals the one that is saved as replaced | Another operator makes it |
| One relay was rolled back before `main` was taken, and is upgraded first | It stamps the new take just above its own older file, and the next relay's file outranks that | All are rolled back together |

**Fix.** A take has dcde4000's series again, which changes whenever a mesh of that release has forgotten its takes. A later take keeps the series, so the list of replaced takes is deleted.
A take from a running older relay beats a file of another series, and newer relays pass on that it came from one. That also mends a third case, where the take came by way of an upgraded relay with no file.

**Tried.** Counting only takes with a small number. One that had been lifted over the first file, and came back through an older relay, lost to the second.

**Tests.** `TestATakeThatFollowedARollbackOutranksEveryFile` and `TestAFileOutranksEveryNumberedTakeOfItsOwnSeries`. On real processes of both releases, each case ended on `main` at 62320af6, and now ends on `backup`.

**Cost.** In a mixed mesh that is cut in two, a channel's first take at an older relay beats a later one on the other side, if a relay there has only its file when the cut heals. It arrives exactly as a take after a rollback does.
