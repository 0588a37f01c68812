# A line-up that lists `he-aac` refuses HE-AAC in ADTS

**Found by** an independent test of recent fixes and untried encoders.

**How it shows.** List `audio: {codec: he-aac, sample-rate: 48000}`, and send such sound in ADTS over SRT. The whole source is refused as `unauthorized`: "track audio is in aac, but the line-up lists he-aac". So is RTMP whose header describes only the core. The same frames are admitted with an explicit header, in LATM or on RTMP. With no line-up they play, but are described as `mp4a.40.2` at 24000 Hz.

**Cause.** An ADTS header can't signal SBR, which shows only in the frames. The publisher describes a track by its header, and `formatMisfit` wants an exact match.

**Fix.** A line-up that lists HE-AAC also admits its core: AAC of up to 24 kHz, at half of any listed rate.

**Cost.** Plain AAC of that rate is admitted too. The catalog still describes only the core.

**Test.** `TestHEAACInADTSFitsALineUpThatListsIt`, in `internal/core/lineup`.
