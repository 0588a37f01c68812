# One QUIC client can spend the probes that all share

**Found by** [a model's reading of the QUIC server](../quic-gate.md) against its RFCs.

**How it showed.** In a test, one connection asked for a thousand probes, and another was then denied its first.

**Cause.** A loop's budget did not know who asked.

**Fix.** Half of what the budget can save up is kept for connections that ask at most ten times a second, after twenty at once. That is the door's measure for addresses. Many connections together can still spend it, as an honest crowd in an outage does: bounding those is what it is for.

**Tests.** `TestOneConnectionCannotSpendAnothersProbes`, in `transport/quic/server`.

**Cost.** A connection that probes more often than that has half the burst, at the same lasting rate.
