# hls.js stops at a relay that has only seen a standby without sound

**Found by** a tester who read the fixes for HLS players that change relay.

Such a pair raises `mismatched`.

**How it showed.** The standby had no sound, and the main source died. The player's relay listed silence. Twenty seconds later the player moved to a relay that had not been serving the channel, got 404 for its sound's playlist, and stopped.

**Cause.** Silence is made in the format of the track that it stands in for. The catalog lists only what a live source has, so the second relay has never seen that format.

**What was considered.** The playlist's URL could carry the format. But a relay's tracks are shared, so one viewer would then decide what the others get, and could fill the relay's table with tracks that never existed.
The mesh could remember the tracks of departed sources, which is a change to what every viewer's catalog means. Neither was built.

**Narrowed since.** A track that the line-up lists is served by every relay, as silence or as another picture (`TestAPlayerMovesToARelayThatHasOnlySeenAStandbyWithoutItsTrack`).

**Fix for the rest.** The playlist's URL states the codec, in two bits that an older relay passes by. The relay makes no track: it writes the picture's playlist with links to silence, and makes each segment on request.
So no viewer decides anything for another. The links differ from another relay's only in their query, which hls.js allows.

**Tests.** `TestSoundThatNoLineUpListsIsServedByARelayThatNeverSawIt`, `absent_test.go`, and "on a relay that has only seen a standby without sound" in `test/interop/hls-trouble.test.ts`.

**Cost.** Caches don't keep that silence. AC-3 has no silent frame, and still gets 404. So does a segment that only the other relay has listed.
