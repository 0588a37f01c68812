# A stock source that fails is called ended

**Found by** an independent test of takes, endings and stock publishers.

**How it showed.** A publisher on @moq/net closed its broadcast with an error in mid-group, and viewers were told that every source had finished. The Rust importer did the same at a damaged box.

**Cause.** An announced end counted as clean unless a track had been reset. Stock publishers announce it whenever they stop, and reset nothing.

**Fix.** A stock publisher's end is clean only if each picture and sound track that the relay was getting has had its FIN, as the manual asks. Nor is it clean if it was asked for media and never sent any. Our libraries announce an end only when they have finished, so their word stands.

**Test.** `TestHowASourceEnds` in `internal/session`.

**Cost.** A stock publisher that stops on purpose, but closes only its broadcast and not its tracks, now gives `unavailable`. Its bytes are those of one that failed. If the relay was asking for no track, as with no catalog, line-up or viewer, the announcement is all that there is, and is believed.
