# hls.js stops when it moves to a relay that once played the standby

**Found by** a tester of the libraries and connectors.

This is fixed for every pair that raises no alarm. It is open for a standby in another format.

**How it showed.** The standby's picture had another size. One relay was cut off for 8 s, played it, and failed back. A minute later hls.js joined at another relay, was moved to that one, and stopped with `discontinuity sequence mismatch (0!=2)`.

**Cause.** Each new header was a discontinuity, and each relay chooses its source for itself. So the discontinuity sequence counted one relay's own history. hls.js forgives one that falls, but not one that rises.

**Fix.** A picture of the same format gets a new `EXT-X-MAP` and no discontinuity, as a stand-in from another rendition always did. Its timestamps run on, and its keyframes carry their parameter sets.

**Test.** `TestARelayThatOncePlayedAnUnlikeStandbyListsWhatTheOthersDo` in `internal/session/hls`, and "with a standby with a larger picture of another profile" in `test/interop/hls-trouble.test.ts`.

**Cost.** RFC 8216 says that a change of encoding parameters should have a discontinuity, though it need not. hls.js and ffmpeg play on without. Safari and televisions are untested, with or without.

**What is left.** Another codec or sample rate keeps its discontinuity, since a decoder must be set up anew. Such a pair raises `mismatched`. `TestAPlayerMovesToARelayThatOncePlayedAnotherFormat` is marked as expected to fail.

**Why a relay cannot prevent that.** Two players read one index before the cut, and so have the same URLs. One stays at the relay that lists the two discontinuities, and the other plays from a relay that lists none.
When both later ask the first relay, it must give one a sequence of 2, which RFC 8216 forbids to fall, and the other 0. It cannot tell them apart, and a URL for each player would not say where that player has been.

**Closed since.** Playlists have no discontinuities, since [a playlist is a function of the groups](../hls.md#a-playlist-is-a-function-of-the-groups). `TestARelayThatMissedAnEventListsWhatOneThatSawItDoes` has the case.
