# hls.js stops at a relay that has only seen a standby without sound

**Found by** a tester who read the fixes for HLS players that change relay.

This is open. Such a pair raises `mismatched`.

**How it showed.** The standby had no sound, and the main source died. The player's relay listed silence. Twenty seconds later the player moved to a relay that had not been serving the channel, got 404 for its sound's playlist, and stopped.

**Cause.** Silence is made in the format of the track that it stands in for. The catalog lists only what a live source has, so the second relay has never seen that format.

**Test.** `TestAPlayerWithSoundMovesToARelayThatHasOnlySeenAStandbyWithout` in `internal/session/hls` is marked as expected to fail.

**What was considered.** The playlist's URL could carry the format. But a relay's tracks are shared, so one viewer would then decide what the others get, and could fill the relay's table with tracks that never existed.
The mesh could remember the tracks of departed sources, which is a change to what every viewer's catalog means. Neither was built.

**Narrowed since.** A track that the line-up lists is served by every relay, as silence or as another picture (`TestAPlayerMovesToARelayThatHasOnlySeenAStandbyWithoutItsTrack`). For a channel outside it, `TestSoundThatNoLineUpListsIsServedByARelayThatNeverSawIt` is marked as expected to fail.
