# A channel that ends while a transit relay is silent is `unavailable`

**Found by** a tester who read the fix for a muted page. 9e1a9ae has it too.

**How it showed.** Both sources of a pair finished cleanly, the second within a second of a transit relay's pause. The edge had another path. Its viewers were told `unavailable` after 6 s, and never `ended`.
Of 160 watches on 20 channels whose ends were spread over 2 s around the pause, 56 went so. With no pause none did.

**Causes.** There were two.

- The edge followed the ingress's records at the silent relay. When it turned to another it got a snapshot, and a source that a snapshot lacks counts as lost.
- A detour led through a relay that was itself waiting on the silent one. Its first report, that the source was live, came after another path had brought the finish, and undid it.

**Fix.** A relay's snapshots name the sources that finished in the last 10 s, as a delta would have (`snapshotKeys` in `route/records.go`). 9e1a9ae reads such entries.
A report of a life whose end another path has brought no longer changes what is known of that end (`endedOn` in `splice/condition.go`).
With the first alone 4 to 20 watches of 160 still failed, and with both none.

**Tests.** `TestASourceThatLeavesWhileATransitRelayIsSilentIsRightlyLostOrFinished` in `internal/core/route`, and `TestOldWordFromAPathThatIsHeldUpDoesNotUndoAFinish` in `internal/core`.

**Cost.** Each relay keeps a finished source's name for 10 s. The edge and its new next hop both need the new version.
