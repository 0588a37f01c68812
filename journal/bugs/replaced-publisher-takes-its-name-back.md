# A replaced publisher takes its name back

**Found by** a tester of the core.

**How it showed.** A publisher had used a second relay for a moment. Within 30 s its replacement started under the same name. The older dialled again, and the newer could be the one to exit.

**Cause.** It took any later connection of its own for the one that had replaced it, even if the first had gone on working since.

**Fix.** Only a connection that was confirmed after the first one's last answered probe counts, or one that was never confirmed.

**Test.** `TestAPublisherThatHasUsedASecondRelayIsStillReplaced` in `client`.

**Cost.** None.
