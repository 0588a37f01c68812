# A parameter set that ends early darkens the channel

**Found by** an independent test against the standards.

**How it showed.** An SPS lacked the last two bytes of its VUI, as some cameras' do. ffmpeg played the feed, and we published neither picture nor sound.

**Cause.** The library refuses the whole set, though all that a decoder needs comes before the VUI.

**Fix.** The set is mended as it is read, so players get a legal one too. It loses its bitstream restrictions if that is enough in H.264, and otherwise its VUI.

**Test.** `TestASequenceParameterSetThatEndsEarlyIsMended` in `internal/clients/transmux`.

**Cost.** Such a feed may decode with more delay, and without its VUI it loses its stated colours and pixel shape.
