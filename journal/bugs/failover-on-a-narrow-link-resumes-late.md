# A failover on a narrow link can resume late (open)

**How it shows.** The only link carries 1.1 times the channel. If the source stalls in a group's last 100 ms, playback resumes after 3.1 s. If it slows to half speed, after up to 3.3 s.

**Cause.** The standby's copy needs 1.82 s of such a link, and can be asked for only once the fault shows: after 0.2 s for a stall, and 1.1 s for a source that slows.
A copy that turns out to be too late is given up, but what the sockets hold of it still has to cross.

**Test.** `TestALinkWithATenthToSpareResumesInTime` in the simulator, expected to fail. `go run ./bench/sim -narrow` finds others, mostly with a second fault.

**Tried.** Giving up a hopeless first group after 300 ms instead of 1 s, and restarting a standby that is still sending a settled group, which are both kept. Asking sooner would change the source for
delays that players can wait out, on every link, since nothing shows that a link is narrow until it is full.
