# A draining relay refuses a source that has nowhere else

**Found by** an independent recorded check, seed 6213.

**How it showed.** Three lone sources had left a draining relay, and their only other one then paused. The first still ran for its HLS players, but refused them, so their channels were dark for 10 s (P2, P4).

**Cause.** A drain refused every new session, before it knew whose that was.

**Fix.** A named source is refused once, and let in if it asks again. The library is told to look further a second later, and the relay waits for it until `drain-timeout`.

A first version let in any source that did not say `first=1`, at once, and then sent it a GOAWAY. It was dropped on reading, for three reasons:

- A new source with nowhere else stayed refused.
- A stock client that always tries its relays in order would never have left.
- A publisher that knows only a balancer would have replaced its own connection each second. A source that has a session here is still refused.

The second version sent a source whose two relays both drained back and forth every 6 s, and one hop withdrew early frames. The missing fact was that it still had somewhere. The library now says `leaving=1` while a draining relay answers it, and another that drains refuses that.

**Tests.** `client/last_resort_test.go`, `TestADrainingRelayLetsInOnlyANamedSourceThatAsksAgain` in `internal/session`, and `TestADrainWaitsForASourceThatCameDuringIt` in `internal/relay`.

**Cost.** One more dial, after 25 to 300 ms. A source with no name is still refused, since it can't be told from a viewer.

## Beyond a cut

**How it showed.** In seed 97021 a lone source's relay was cut off while its other relay drained. The rest of the mesh was dark (P2, P4).

**Cause.** "Nowhere else" was judged for the source, and not for each side of a cut. A relay refused every further copy (`yield=1`) while it drained. And a publisher left a draining relay after 6 s, even if that was its only way to one side.

**Fix.** A further copy is let in on the same terms as any other. The publisher keeps a draining relay while all its others are beyond a cut from it, and goes on looking for another on that side.
During a cut, `leaving` names the sides that its draining relays serve, and only those refuse it. A spare copy past a slow link says `leaving=1`, and is still refused. On real processes, that seed went from 63 breaches to none.

**Tests.** `TestADrainingRelayServesItsSideOfACut`, `TestTwoDrainingRelaysAreBothUsedOnlyAcrossACut` and `TestASourceLeavesADrainingRelayForAnotherOnItsSideOfACut` in `client`.

**Cost and limits.** Such a relay drains until the cut heals, or until `drain-timeout`. A publisher of c47ae07b is let in, but leaves and returns every 7 s.
