# Immediate cues keep the time at which the first rendition stopped

**Found by** an independent test of the clients.

**How it shows.** Publish MPEG-TS with two renditions and SCTE-35, and run `hitless watch --lines --track scte35`. Leave out the first rendition's PID from 8 s on, and send an immediate `splice_insert` at 14, 20 and 26 s.
All three are delivered for 8.1 s, a tick apart, though `video1` plays on. If the second rendition stops instead, each has its own time.

**Cause.** `input.Start` in `internal/clients/transmux/stream.go` moves `transportStream.now` only for the first picture that the PMT lists, once that has come. `Section` dates a cue that has no time by it.

**Fix.** Any stream moves the time on, once it is over 2 s from the first picture.

**Test.** `TestAnImmediateCueHasItsTimeThoughTheFirstRenditionHasStopped` in `internal/clients/transmux`.
