# A crowd of older libraries resumes late where relays have no public address

**Found by** a tester who ran the fix for [crowded relays](crowded-relays-pause-breaks-the-three-seconds.md) with the last release's library.

**Open.**

**How it showed.** 2,200 thin viewers with that library were on one core, and listed its twin. The relay paused. In two runs 1,297 and 1,171 froze, and 381 and 535 groups were skipped.
With the last release's relays too, 902 froze and 1,003 were skipped. With `public-address` set, the relay admitted fewer, and the run held.

**Cause.** That library does not say which relays it lists, so it counts only towards near relays that have a `public-address`.

**Why it stays.** A viewer that lists the twin and one that lists only this relay send the same bytes. The first must be refused from 500 a core. The second has nowhere to go, and a cap would
refuse three quarters of such an audience or more for nothing, wherever an ingress is near. Only the operator knows which it is, and says so with `public-address`, or by upgrading the library.

**Test.** `TestOlderLibrariesAreRefusedOnceATwinCouldNotTakeThemInTime`, in `internal/session/viewer`, is expected to fail.
