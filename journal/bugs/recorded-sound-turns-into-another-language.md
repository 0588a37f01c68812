# A recording's sound turns into another language

**Found by** an independent test of the recorder.

**How it showed.** One rendition had English and then German. Where the new language had a new name, browsers stopped at the change. Captions that began after a span's first page were never offered.

**Cause.** A rendition was a track's name, described by one page.

**Fix.** An index reads its whole span, and offers each label. A playlist takes that label's groups under any name. A browser gets silence where it has none, and another picture for a missing one. The default is the sound that most of a programme has, or else the one on the air.

**Tests.** `TestARenditionIsALanguageWhateverItsTrackIsCalled`, `TestAnIndexOffersCaptionsThatAnyPartOfItsSpanHas`, `TestABrowsersSoundKeepsUpWithItsPictureWhenItsLanguageGoes`, in `internal/clients/record`.

**Cost, and what is left.** An index costs as much as a playlist. Silence first waited 12 s, as a gap does, and Shaka then stopped for good in a growing playlist, in 4 runs of 4. With 4 s it played in 3 of 3. AC-3 has no silence. An index still names one codec for a rendition, since a browser refuses all of a span if it lacks any that is named.
