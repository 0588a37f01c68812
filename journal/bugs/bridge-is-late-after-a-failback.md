# The bridge is late to change after a failback

**How it shows.** After a failback the bridge is from the source that is now on the air, until the player has asked for another. If that source dies meanwhile,
the picture stops as it does with no bridge: for 820 ms in Chromium, on an edge that was half full.

**Why.** A relay names a group's source only at its end. Our publishers' runs tell the player at its start, which leaves about 0.3 s for the new subscription. A stock source leaves its whole first group.

**Fix.** The `open` notice names the group's source, where it named the last whole group's. A stock source is now covered as soon as ours are.

**Tests.** "the bridge covers a stock source that fails in its first group after a failback", in `web/test/player.test.ts`, `TestASinkIsToldOfAFailbackBeforeItsFirstGroupIsWhole` and `TestAViewerWithABufferIsToldAGroupsSourceAsItStarts`.

**Left.** The time that the new subscription takes. To cover that, every player would have to take a bridge from both sources.
"the bridge covers a source that fails at once after a failback" is expected to fail.
