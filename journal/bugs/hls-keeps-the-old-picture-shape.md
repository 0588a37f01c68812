# HLS keeps the old picture shape after a restart

**Found by** a tester with real encoders and players.

**How it showed.** An encoder restarted from 4:3 to 16:9 at the same coded size. New players still got the 4:3 header 34 s later.

**Cause.** A header's id came from the codec and the coded size alone, and a relay serves one header for each id.

**Fix.** The id also covers the display size, the pixels' shape, the rotation and the colours, where they differ from square, upright and BT.709.

**Test.** `TestAHeadersIDSaysHowThePictureIsShown` in `internal/session/hls`.

**Cost.** For anamorphic, rotated, full-range, BT.601 and HDR pictures, and for HE-AAC, the initialization segment has another URL than on a relay of the last release. While a
site has both, keep each HLS player on one relay.

**What failed.** Putting the shape in every id. It changed the URL for every channel, and would have told apart two like encoders of which only one names its colours.
