# A viewer of state tracks alone waits ever longer after refusals

**Found by** a tester who read the fix for [a catalog that made a newcomer a mover](a-catalog-makes-a-refused-newcomer-a-mover.md).

**How it showed.** In virtual time, a viewer of a catalog was refused for half a second every 8 s, and served in between. After the third time it stayed away for over 5 s.

**Cause.** Only a group of media cleared the count of refusals, so its wait grew towards 20 s and never fell.

**Fix.** In both libraries a state track's group clears the count if the viewer wants nothing else. It still makes no mover of it.

**Test.** `TestAViewerOfACatalogAloneForgetsItsRefusalsOnceItIsServed` in `internal/policy/move`, whose trace the browser library replays.
