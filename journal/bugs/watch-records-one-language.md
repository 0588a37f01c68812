# `hitless watch` records one language, and says nothing

**How it showed.** A recording of a channel with English and German had English only, and the log was empty.

**Cause.** Without `--track` it took the first picture and the main sound. It warned of a later track only if that was the first of its kind.

**Fix.** It takes every sound, the main one first, and warns of each that it cannot add. In the MP4 only the first sound is enabled, since ffmpeg otherwise starts with the one that has the most channels.

**Test.** `TestWatchRecordsEveryLanguageAndPlayersStartWithTheMainOne` and `TestWatchSaysWhichTracksItsMP4CannotHave` in `test/e2e`.

**Cost.** A pipe to a player fetches sound that it does not play. `--track` avoids that.
