# A source's name may be blank, or end in a space

**Found by** an independent test of the operator's tools.

**How it showed.** Sources named `" "` and `"backup "` were admitted. Status showed the second as `backup`, and a take of `backup` said that there was no such source.

**Cause.** Names were checked only for length and control characters.

**Fix.** The library and the relay refuse a name with white space at either end. Trimming it was rejected, since two sources could then share a name and oust each other.

**Cost.** Such a source must be renamed before its relays are upgraded.

**Test.** `TestASourcesNameHasNoSpaceAtItsEnds` in `internal/session`, and `TestAPublisherRefusesANameWithASpaceAtItsEnd` in `client`.
