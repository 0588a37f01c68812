# VLC and GStreamer are handed over with nowhere to go

**Found by** an independent test of overload, from reading the code. It was not shown with the real players.

**Cause.** Every player but ffmpeg and the native ones got an id with a steered index. An overfull relay refuses the playlists of players with ids, so that they move, and these two don't follow content steering.

**Fix.** They get no id, so they count by their bytes and are never refused after the index. ffmpeg and mpv never had one.

**Test.** hls `TestAPlayerThatCannotBeSteeredHasNoID`.

**Cost.** They are known by `User-Agent`, so any other player that cannot be steered still gets an id.
