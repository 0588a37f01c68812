# A link that was once narrow counts as narrow for good

**Found by** a tester who read the fix for [a joiner who makes another edge's viewers skip](joiner-makes-another-edge-skip-on-a-narrow-link.md), which caused it.

**How it showed.** A link was slow for a while, and recovered with no backlog left to drain. From then on its relay held joiners' requests, and a viewer who joined or moved behind it started on the standby whenever that was crossing.

**Cause.** Only a later backlog could show room, and a wide link has none.

**Fix.** A link is narrow for 30 s after the last sign of it (`feed/narrow.go`). Time alone won't do, since a narrow link that carries one copy has no backlog either.
So its feeds stay timed, and each group whose frames crossed at under 2.5 times the bitrate is such a sign.

**Test.** `TestALinkCountsAsNarrowOnlyWhileItIs` in the simulator, both ways.

**Cost.** Marks for as long as a link is narrow, about 10 bytes for every 50 ms of a feed. A token bucket that passes every frame at once looks wide after 30 s, like a link that has shown nothing yet.
