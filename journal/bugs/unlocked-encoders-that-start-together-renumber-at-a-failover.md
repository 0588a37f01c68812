# Unlocked encoders that started together renumbered their viewers at a failover

**Found by** an independent test of the clients.

**How it showed.** The standby had begun a count of its own, and then given way. In one channel of five a later failover gave `renumbered`, and lost up to 10 s.

**Cause.** An edge takes a new count that trails another by over 0.55 s for a different one. Unlocked encoders' boundaries lie up to a second apart.

**Fix.** It allows for that where either source says that it has its own clock.

**Tried.** Having the standby leave out groups in place of a new count. That serves only where its timestamps are near the partner's, and the real case had them 13 minutes apart.

**Tests.** `TestUnlockedEncodersThatStartTogetherFailOver`, seeded, in `test/feeds`.
