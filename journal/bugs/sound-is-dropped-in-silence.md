# Sound is dropped in silence, or takes the picture with it

**Found by** an independent test against the standards, and a search for more of its kind.

**How it showed.** MP3 at 11,025 Hz gave no sound and no warning. Nor did any sound without readable frames or timestamps. AAC that kept its ADTS headers in RTMP was dropped, or published with them. Sound that kept changing its format ended the whole feed, and so did one change of its codec in RTMP.

**Cause.** The library doesn't know MPEG 2.5, and bytes that began no frame were skipped without a count. RTMP's AAC was taken to be bare. Sound and picture shared one limit on changes.

**Fix.** MPEG 2.5, and ADTS in RTMP, are read. After 32 KiB that gave no block there is a warning, whatever the cause. Sound beside a picture has its own limit, past which only it is left out. RTMP's sound keeps its track in another codec.

**Test.** `TestSoundIsPassedOnUnchanged`, `TestBlocksOfAACMayKeepTheirADTSHeaders` and `TestSoundThatCannotBeReadIsReportedAndSparesThePicture` in `internal/clients/transmux`, and `TestAnRTMPSendersSoundMayChangeItsCodec` in `internal/clients/ingest`.

**Cost.** None that is known.
