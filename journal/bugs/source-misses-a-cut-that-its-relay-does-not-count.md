# A source stays on its side of a cut that its relay does not count

**Open.** **Found by** a tester of the core.

**How it shows.** A lone source lists a relay on each side of a cut, and can reach both. The viewers beyond the cut are `unavailable` for as long as it lasts, if only one relay is there, or if the source's relay has started during the cut
and still has a link. The last release served no side but the source's own.

**Cause.** A publisher [looks for another side](source-stays-on-a-cut-off-ingress.md) only when its relay says that it is cut off. `route.Table.CutOff` needs two relays that this life has seen and lost, or no link at all.

**No fix was tried.** A relay can't tell one that is cut off from one that has died. If one counted, every crash would have every source in the mesh dial its other relays, just as the dead relay's viewers move.
Waiting some seconds first would avoid that rush, though those viewers would resume late. A relay that has just started could count the relays of the mesh file, or ask its peers.

**Test.** Both cases of `TestARelayKnowsOfEveryCutThatHidesViewers` in `internal/core/route` are marked as expected to fail.
