# The demo crashes "the viewers' relay" when it has none

**Found by** an independent test of the live page and the demo.

**How it showed.** That step often showed no viewer at `edge1` beforehand, and so showed nothing. With `--loop` it was so in every round but the first.

**Cause.** A viewer who has moved to `edge2` has no reason to go back.

**Fix.** Before each fault, viewers who are away from their first relay start again there, just after a group. They are still held to every group.

**Test.** `TestViewersAreBackAtTheirRelayBeforeItCrashesAgain` in `internal/cli/demo`.
