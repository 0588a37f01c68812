# A healthy channel is `off_air` for six minutes after a track is removed

**Found by** a tester of the operator's tools.

**How it showed.** A standby was restarted without its second language. A relay with HLS players raised `off_air` for 340 s and showed both sources as `failed`, though no viewer missed anything.

**Cause.** The HLS index watches every track of the catalog for 40 s, and an unavailable track is watched for 5 minutes after its last viewer. Any watched track that did not flow was `off_air`.

**Fix.** A track that has stopped, and that no source's health record lists, is no risk if it has no viewers. Nor is it if only HLS holds it and a source has a picture, since HLS then plays silence or another rendition.
The same holds for a language of a channel that has only sound. HLS says which tracks it holds as sound. The first fix went by a name that began with `audio`, so any other was `off_air` for 40 s.
It is still `off_air` while a moq-lite viewer waits for it, or a source has no record to tell by.

**Test.** `TestATrackThatNoSourceListsIsARiskOnlyWhileAViewerWaitsForIt`, `TestAChannelOfSoundAloneIsNotOffTheAirForALanguageThatOnlyHLSKeeps` and `TestHLSPlayersWhoseSourcesHaveNoPictureLeftAreOffTheAir` in `internal/daemon/admin`, and `TestOnlyATrackThatPlayersHaveAsSoundIsHeldAsSound` in `internal/session/hls`.

**Cost.** HLS players who hear silence for a language that is gone raise no alarm of their own. If its source was lost, `no_standby` fires.

**With a [line-up](../line-up.md).** Fixed where tracks are listed: any other that only HLS holds is no loss (`TestAChannelIsHeldToItsEntry`).
