# A pair that starts together gives `audio` two languages

**Found by** an independent test of the core, with real processes.

**How it showed.** Two sources started on one keyframe, with their sound in opposite orders. `audio` was English at one relay and German at the other, and a drain changed a viewer's language.

**Cause.** Each relay heard its own source first, and never changed the names of a channel that it was serving.

**Fix.** Names follow from the sources' records alone; see [the design](../names-of-sound.md).

**Test.** `TestAPairThatStartsTogetherHasOneMeaningForEachName` in `internal/core`.
