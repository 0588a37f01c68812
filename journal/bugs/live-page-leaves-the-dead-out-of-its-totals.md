# The live page leaves dead relays, links and sources out of its totals

**Found by** a tester of the live page and the metrics.

**How it showed.** It said "4 of 4" relays above a map with one of five in red, "2 of 2" links with one of three dead, and "6 of 6" sources with two of eight dead.

**Cause.** Each total counted only what the relay could still see, or was still dialling.

**Fix.** The page counts the relays on its map. A relay lists a link that the other end dials as down, going by the mesh file or, without one, by the links that it had in the last hour. Sources that vanished without finishing count as `lost` for an hour, or until they are replaced.

**Test.** `TestADeadPeerIsCountedWhicheverEndDialled` (internal/daemon/admin), `TestASourceThatVanishedIsCountedUntilItIsReplaced` (internal/core/route), and test/interop/live-page.test.ts.

**Cost.** `hitless_sources` has a fourth value of `health`, which a sum over it includes.

**Tried, and left.** Without a mesh file, a relay that starts after another has died has never heard of it, so only a page that was already open counts it.
