# A pause during an outage keeps a viewer connected to every relay

**Found by** a tester who read [the fix for long lists](browser-misses-its-one-good-relay.md), in the library's model. It came with that fix, and never was in a release.

**How it showed.** A channel was off the air, and a viewer's relay paused for 4 s. With 16 relays listed, the viewer then held 16 connections until the channel was back, and made 1,600 requests in five minutes.
With no pause, or before that fix, it held three and made about 330. A crowd did the same, more slowly, so each relay could come to hold the audience of all.

**Cause.** After a silence or a cut a viewer waited at every relay that answered, since a cut may heal at any one. Only a group ended that, though the silent relay was back and all said that the channel had no source.

**Fix.** In both libraries a viewer goes back to about three relays if no relay has spoken of a cut, and the silence cannot have hidden one (`mayBeCutOff` in `move/search.go`).
That is so if a relay had said `unavailable` before the silence, or if the viewer's own relay says it of a request that was open within 6 s of the last group's start.

**Tests.** `TestAPauseInAnOutageKeepsNoViewerAtEveryRelayOfALongList`, `TestAPauseInAnOutageCostsNoConnectionsAfterwards` and `TestACutThatASilenceHidIsWaitedOutAtEveryRelay` in `internal/policy/move`.

**Cost.** A crowd whose few relays are all silent when the source returns must dial again, at its spacing. Of 2,500 random outages of 2 to 13 relays in the model, 82 ended after more than 3 s, where 81 had.
The four that were newly late were crowds, and took 3.6 to 11 s.

**What stays, and why.** A viewer still waits everywhere if its relay goes silent as the channel stops, and is not back within those seconds. A relay speaks of a cut only until it says `unavailable`, so from then on a cut and a channel with no source look the same.
With three connections such a viewer would find a cut that heals at a fourth relay tens of seconds late.

**Not reached.** On real processes a killed source can be enough. With nine relays listed, Go viewers asked all nine for the whole of a 42 s outage in one run, from before any pause, and went back to three or four in another.
Playback returned in time in both.
A relay that was not playing the channel says `cut off` until it says `unavailable`, though the mesh is whole. Only a track that was watched hears from the ingress that its source left, so `stranded` in `splice/condition.go` takes the source for out of reach.
`TestAWholeMeshSpeaksOfNoCutWhenTheOnlySourceCrashes` in `internal/core` shows that, and is marked as expected to fail.

**With a [line-up](../line-up.md).** A relay says `cut off` for want of a source only while a relay that the entry lists is missing (`TestARelayThatSeesAllOfAChannelsRelaysSpeaksOfNoCut`). For other channels, a mesh file whose relays are all in reach does the same (`TestWithAMeshFileOnlyAMissingRelayIsACut`). The marked test has no mesh file. A silence as the channel stops is unchanged.

**The silence is fixed since.** A relay's clock answers say whether it reaches the whole mesh. A viewer that is told `unavailable` while it suspects a cut asks once, and if the mesh is whole it waits there and at two others (`TestAnOutageThatBeganInASilenceIsWaitedOutAtFewRelays`).

**So is the false `cut off` without a mesh file.** A relay that misses no other, and has each source's [last word](../last-words.md) that it left, speaks of no cut. The test has lost its mark, and this costs nothing.
