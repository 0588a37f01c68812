# An encoder that happens to restart at the timestamp where it stopped is dark (open)

**Found by** an independent test of the clients, with random feeds on real processes.

**How it shows.** An encoder stops 1.7 s after its timestamps wrap, and is back 2.2 s later from 1.4 s. The channel was still dark 25 s later, when the run ended. With dcde4000 it came back. With the wrap 4.5 s away, it plays on.

**Cause.** A new sender that starts within 0.5 s of where the last one stopped is taken to [resume, and so to be late](encoder-that-loses-time-is-dark.md). Its timestamps and arrivals are just those of one that does.

**Not tried.** The other answer would serve a resumed sender's old pictures as fresh. Only the pictures themselves tell the two apart.

**Test.** `TestAnEncoderThatRestartsJustAfterAWrapIsLive` in `test/feeds` is marked as expected to fail.

**Another find of those feeds, not traced.** The main receiver of a pair with two renditions was paused for 4.3 s, and the encoder restarted meanwhile. One group of the second rendition was 1.7 s out of step, and one cue came twice. It has no test.
