# A take is refused for twice the standby's delay

**Found by** an independent test of the operator's tools.

**Open.**

**How it shows.** A standby's uplink adds 0.55 to 0.8 s. About 25 s after it connects, a take is refused for 2 s, because the source is said to be 1.1 to 1.6 s behind. The same take works before and after.

**Cause.** Not traced. `vetStep` (internal/daemon/admin) subtracts a record's `Delay` from its count. The ingress probably dates the source's groups later by then, and for one group the record has the delay in both.

**Test.** None yet.
