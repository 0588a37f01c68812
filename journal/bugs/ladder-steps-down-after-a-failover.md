# The player steps down to its lowest rendition some seconds after a failover

**Found by** an independent test of the clients, twice, with `encoders: separate`. It was reproduced only in virtual time.

**Cause.** The ladder takes frames that come ever later for a narrow line. A standby's lag is one large step, and 40 ms of jitter in the next 2 s made it a trend.

**Fix.** The trend starts again when frames come from another source.

**Test.** "keep their rendition when a standby that lags is a little later still soon after", in `web/test/player-clock.test.ts`.
