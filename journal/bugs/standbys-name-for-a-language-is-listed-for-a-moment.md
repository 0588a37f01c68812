# A standby's own name for a language is listed for a moment

**Found by** the outside check, which compared HLS indexes across relays.

**How it showed.** The main source's programme map listed English and then German, and the standby's the reverse, so the standby called its English `audio-eng`.
An index that was loaded as the standby started offered English twice, as `audio` and `audio-eng`. That relay served both. Another relay, and that one after a restart, answered 404 for `audio-eng`.

**Cause.** An edge hid a second name for a label once the source's health record had come. The source's catalog could come first, and was merged under its own names.

**Fix.** A catalog is renamed by the labels that it carries itself (`Names.Listed`), so the order no longer matters.

**Test.** `TestAStandbysOwnNameForALanguageIsNeverListed` in `internal/core`.

**Cost.** An edge parses each new catalog of a channel that has languages, within the ration for merges.
