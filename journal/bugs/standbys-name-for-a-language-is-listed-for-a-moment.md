# A standby's own name for a language is listed for a moment

**Found by** the outside check, which compared HLS indexes across relays.

This is open. Nobody hears a wrong language.

**How it showed.** The main source's programme map listed English and then German, and the standby's the reverse, so the standby called its English `audio-eng`.
An index that was loaded as the standby started offered English twice, as `audio` and `audio-eng`. That relay served both. Another relay, and that one after a restart, answered 404 for `audio-eng`.

**Cause,** read from the code and not traced. An edge hides a second name for a label once the source's health record has come. The source's catalog can come first, and is merged under its own names.

**Test.** `TestAStandbysOwnNameForALanguageIsNeverListed` in `internal/core` is marked as expected to fail.

**Not tried.** Merge a source's catalog only once its record describes the same sound tracks.
