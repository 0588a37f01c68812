# A restart of every relay undoes a manual failover

**Found by** an independent test of the operator's tools.

**How it showed.** The mesh was on the standby, since the main source had failed. All relays were killed, and the main source's booted 7 s before the rest. The mesh then declared that the standby had failed, and went back.

**Cause.** A source that connects while its partner is at work counts as having started late. Only a taken source was excused.

**Fix.** A late start loses no place to a source that has itself failed. A crash or a stall that its ingress sees still does.

**Test.** `TestAFailoverOutlastsARestartInWhichTheFailedSourcesRelayIsFirst` in `internal/core`.

**Cost.** If the standby's own relay crashes during a failover, only the edges that went back to the main source stay there. With no failover or take, a main source whose relay boots late still counts as late, as the manual says.
