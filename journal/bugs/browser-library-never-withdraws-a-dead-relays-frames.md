# The browser library does not withdraw early frames when its relay fails

**Found by** an independent, recorded check.

**How it showed.** The viewer's relay and the source died in mid-group. The group came from the standby, or never, and `onEarly` was not told that the frames which it had shown were withdrawn (P1).

**Cause.** Only a stream's reset withdrew a copy. A dead connection looks like a clean end. A copy that was stale, had the wrong count or lost to another relay's was dropped in silence too.

**Fix.** The watch keeps the copies that it has shown, and withdraws each one that is not delivered.

**Tests.** "a group's early frames are withdrawn when", in `web/test/driver.test.ts`.

**Cost.** A planned move can withdraw one of two like copies.
