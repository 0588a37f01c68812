# HE-AAC is described as plain AAC at half its rate

**Found by** a tester with real encoders and players.

**How it showed.** HE-AAC at 48 kHz was `mp4a.40.2` at 24000 Hz in the catalog and in HLS's index.

**Cause.** The parser gives the core's type and rate, and the extension's apart.

**Fix.** The extension's go first, and HE-AACv2 has two channels.

**Test.** `TestHEAACIsDescribedAsItIsHeard` in `internal/format/catalog`.

**Cost.** An HE-AAC pair raises `mismatched` while only one of its publishers is upgraded.
