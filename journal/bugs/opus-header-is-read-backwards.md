# Opus's header is read backwards, and is needed

**Found by** an independent test against the standards.

**How it showed.** Over Enhanced RTMP, a pre-skip of 312 became 14,337, and a gain of -3.5 dB became silence. Opus with an empty header, which that protocol allows, was dropped.

**Cause.** The library reads those fields as big-endian. Blocks with no header were refused, and a new header counted only if it changed the channels.

**Fix.** We read the two fields ourselves. With no header, Opus is stereo, or has the channels of RTMP's multichannel message. Any change of header describes the track anew.

**Test.** `TestOpusIsDescribedByItsLatestHeaderOrWithoutOne` in `internal/clients/transmux`.

**Cost.** None that is known.
