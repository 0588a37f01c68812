# A cue replaces or cancels another that only looks like it

**Found by** independent tests of the core and against the standards.

**How it showed.** Of a `splice_insert` and a `time_signal` with one id, only the second was published, and a cancellation of either removed both. A cancellation also removed the other events of a section. Of two 5 s breaks with one id, 6 s apart, the first was lost.

**Cause.** A section had one id, of either kind. A second announcement within 10 s was always taken for the first one, moved.

**Fix.** An event is known by its command, id and type. A section is dropped only if all its events are cancelled. An announcement moves another only if the earlier break would still be on at the later one.

**Test.** `TestACueIsSentOnceJustBeforeItsPicture` in `internal/clients/grouping`.

**Cost.** A short break that is moved by more than its own length, with no cancellation, is published at both times.
