# A low-latency player does not wait for a source that lags

**Found by** an independent test of the clients.

**How it showed.** The mesh moved to a standby that was 0.45 s behind, for a black picture or a take. The player showed the source that had been left for 32 s, through its bridge, and played its sound for longer.
With a standby 0.3 s behind, a failover was silent for 4 s, or 9 s with a bridge.

**Cause.** The playhead never went back while the bridge had anything near its time, and so gained only 0.5%. Sound counted as late only once it was due, though the card needs it sooner.

**Fix.** The bridge excuses lateness only while it has what is due, and while that lateness is rising or falling, as on a line that catches up. A source's own lateness is even (`hidden`, in `playhead.ts`).
A frame is late if it leaves no time for the card and for decoding.

**Tests.** "the bridge gives way to a source ..." and "the sound is soon back from a standby ...", in `web/test/player-clock.test.ts`.

**Cost.** It takes a second to tell, so the source that was left is seen for about 1.3 s more, and the picture then stands still for the standby's lag. In Chromium the silence is 1.3 s.

**What failed.** A fixed 60 ms for "even" took a line that gained 7% for a late source, and froze the picture for 1.1 s. Excusing only the track that had just arrived let punctual sound move the clock for a picture that was catching up.
