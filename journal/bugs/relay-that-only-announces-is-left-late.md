# A relay that announces groups and sends none is left late

**Found by** [the independent check](../independent-check.md#successors-takes-and-previews), with a proxy that passed nothing from the viewers to their relay.

**How it shows.** A browser on WebSocket grants 100 streams at a time. Once they are used, the relay's notices still come, and no group does.
Tracks with groups of 0.5 s or less stopped for 8 s, and were `unavailable`, as with ae1f77f5. Each new notice had put the move off again. That is fixed.

**After that** such a viewer moved 2 to 2.6 s late, so it froze, and once skipped a group. A track of 6 s groups was told `unavailable` just before its group came. Those figures are from a busy machine.

**Fix.** Without a crowd, a relay has 0.6 s to begin a group that it has announced. That was shown in the policy's model, and not in a browser.

**Test.** `TestARelayThatSendsNoneIsLeftWithinAPlayersMargin` in `internal/policy/move`.
