# A missing rendition lists gaps if the nearest in size has another codec

**Found by** an independent test of the clients.

**How it showed.** With H.264 180p, H.265 180p and H.264 90p, stopping the first gave six gaps of six.

**Cause.** The stand-in was chosen by height alone, and then rejected for its format.

**Fix.** Those of the same format come first.

**Test.** `TestTheNearestRenditionInTheSameCodecStandsIn` (internal/session/hls).

**Cost.** None that is known.
