# A viewer finds the one good relay of a long list late (open)

**Found by** a tester who read [the fix for long lists](browser-misses-its-one-good-relay.md), with random outages in the library's model. It has not been run on real processes.

**How it shows.** A browser lists seven or more relays, and all but one fail at once, some by going silent and some by being cut off. It resumes after 3 to 5.2 s in some orders of the list.
If eleven or more are all silent for several seconds and one wakes, either library can take 6 to 8.4 s to play again.

**Cause.** From reading: a browser hears nothing of a track that its relay cannot reach. If its own relay went silent, nothing suggests a cut, so each wave gets 700 ms to fetch the channel (`patience` in `move/search.go`).
The second case was not traced.

**Test.** `TestTheOneGoodRelayAmongSilentAndCutOffOnesIsFoundInTime` and `TestOneOfManySilentRelaysIsFoundInTimeWhenItWakes` in `internal/clients/move` are marked as expected to fail.

**Tried.** Nothing. It was not reached.
