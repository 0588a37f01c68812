# Chromium's own HLS player shows no picture on a channel with MP2 or MP3

**Found by** an independent test of the clients.

**How it showed.** A plain `<video src>` failed with `CHUNK_DEMUXER_ERROR_APPEND_FAILED`. hls.js and Shaka played the same channel.

**Cause.** It takes the packed audio, which it can't read, and stops the picture with it.

**Fix.** Its index leaves that sound out, at relays and recorders. It is known by `Sec-Fetch-Dest`, or without TLS by its `Accept-Encoding`. The index now varies by the first, so that a cache keeps the two kinds apart.
If that is the main sound, other languages go too: the player has no menu, and played German though silence was listed first. A television's browser is left alone.

**Tests.** `TestChromiumsOwnPlayerGetsThePictureWithoutMPEGAudio` and `TestChromiumsOwnPlayerGetsNoOtherLanguageInPlaceOfMPEGAudio`.

**Left.** That player has no sound on such a channel, and nothing on such a radio channel. Segments in MPEG-TS might give it some; that would be a third form of them, and was not tried.
