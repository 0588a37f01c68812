# A low-latency player does not wait for a source that lags

**Found by** an independent test of the clients.

**How it showed.** The mesh moved to a standby that was 0.45 s behind, for a black picture or a take. The player showed the source that had been left for 32 s, through its bridge, and played its sound for longer.
With a standby 0.3 s behind, a failover was silent for 4 s, or 9 s with a bridge.

**Cause.** The playhead never went back while the bridge had anything near its time, and so gained only 0.5%. Sound counted as late only once it was due, though the card needs it sooner.

**Fix.** The bridge excuses lateness only while it has what is due, and while that lateness is rising or falling, as on a line that catches up. A source's own lateness is even (`hidden`, in `playhead.ts`).
A frame is late if it leaves no time for the card and for decoding. That takes a second to tell, so the playhead goes back at a new publisher's first frame where that is proof enough: if the change was planned, or its groups are dated too late.
The first made a take a clean cut, where the source that was left came back for 1 s. The second took the worst silence between encoders that share no clock from 3.1 s to under 2.6 s.

**Tests.** "a planned change ... is a clean cut", "the bridge gives way ..." and "the sound is soon back from a standby ...", in `web/test/player-clock.test.ts`.

**Cost.** The picture stands still for the standby's lag. In Chromium a failover to a standby 0.3 or 0.45 s behind is silent for 1.4 s. A stock source states no run, so the source that was left for it is seen for 1 s more.

**What failed.** A fixed 60 ms for "even" took a line that gained 7% for a late source, and froze the picture for 1.1 s. Excusing only the track that had just arrived let punctual sound move the clock for a picture that was catching up.
