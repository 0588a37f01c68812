# Large blocks of sound overfill a decoder's buffer

**Found by** two independent checks, each with its own model of the buffer.

**How it showed.** With AC-3 at 640 kbit/s about 7,000 bytes waited, where DVB is remembered to give 5,696.

**Cause.** Three blocks could wait, whatever their size.

**Fix.** A block goes only once it fits in 3,584 bytes with those before it, or is alone. The standard's text was not to be had, so the figure for AC-3 is not relied on: this is the smaller one, of MPEG audio.

**Test.** `TestLargeBlocksOfSoundWaitForRoomInTheDecoder`.
