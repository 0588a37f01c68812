# A catalog goes back for a moment when its source changes relay

**Found by** an independent recorded check of the publisher's moves.

**How it showed.** A lone source's relay is paused or cut off. The source and a library viewer of video, captions and the catalog both move to a relay that had no viewer. A third relay has one.
The source changes its video's description within 0.6 s of the fault. The mover gets the new catalog, then the old one, and 0.05 to 0.3 s later the new one again. events.md says that state does not go back.
It shows on every such channel, from 070eb00f on. It does not show at that commit's parent, with no viewer at the third relay, or for a viewer without captions, who moves 0.9 s later.

**Cause.** The cold edge starts its video on the lost connection's last group, which the third relay still holds. That connection becomes the video's supplier.
`mergeCatalogs` in `state/catalog.go` describes each track as its supplier does, so it puts the lost connection's description over the one in force. `WouldGoBack` judges only the base of a merge.

**Fix.** A connection that lacks its source's last word describes a track only once it has supplied that for longer than a cache could.

**Tried.** Leaving such a connection out of the merge mends it too. But a second process with the same name, which goes on supplying the track, would then never describe it.

**Tests.** `TestACachedGroupOfASourcesLastConnectionBringsNoOlderCatalog` and `TestANamesakeThatGoesOnSupplyingATrackDescribesIt` in `internal/core`. On real processes, all 12 viewers get the two versions in order, after a pause and after a cut.

**Cost.** Beside such a second process, a cold edge has the wrong description for a group longer.
