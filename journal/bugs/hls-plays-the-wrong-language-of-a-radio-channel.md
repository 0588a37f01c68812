# HLS plays the wrong language of a radio channel

**Found by** a tester with real encoders and players.

**How it showed.** A channel had two languages and no picture. hls.js was asked for English and played German, which had the higher bitrate.

**Cause.** Without a picture, every sound track was a variant, so the index named no language.

**Fix.** Sound tracks that differ in language are a group of renditions, with one variant. In one language they are still a ladder.

**Test.** `TestSoundAloneIsALadderOnlyInOneLanguage` in `internal/session/hls`.

**Cost.** A radio channel with several languages and several bitrates of each has no adaptive switching.
