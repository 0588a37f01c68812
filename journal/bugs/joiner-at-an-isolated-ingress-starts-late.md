# A joiner at an isolated ingress starts late

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** A viewer joined at the ingress of a lite-04 source that sends in batches. That relay was cut off until 2 s later, and the standby's was starved. The first group came after 3.08 s.

**Cause.** One of a source's first groups waits for the standby's, unless it is known to be as long (`splice/measure.go`). Five batches 0.4 s apart seemed to last 1.6 s, so a whole group waited for a slow relay.
Two frames 1 s apart likewise waited 1.9 s for a main source that had stalled.

**Fix.** The last batch lasts as long as the others. A group that has just the channel's usual number of frames waits for nothing.

**Tests.** `TestAJoinerAtAnIsolatedIngressStartsInTime` and `standbys-first-groups-have-the-usual-frames` in the simulator. None of 1,000 nearby scenarios fails, where 268 did.

**Cost.** A first group that is cut within its last batch is not compared with the standby's.
