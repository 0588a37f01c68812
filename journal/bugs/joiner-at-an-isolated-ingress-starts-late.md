# A joiner at an isolated ingress starts late (open)

**Found by** a sweep of the simulator, with undeclared sources.

**How it showed.** A viewer joined at the ingress of a lite-04 source that sends in batches. That relay was cut off until 2 s later, and one on the standby's path was starved. No group came within 3 s.

**Cause.** Not looked for.

**Test.** `TestAJoinerAtAnIsolatedIngressStartsInTime` in `internal/check/sim` is marked as expected to fail.
