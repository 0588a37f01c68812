# Viewers are told `ended` while a source is live behind a partition

**Found by** the check of the promises from outside.

**How it showed.** The main source's ingress was cut off. The standby finished, ran again under a new name, and finished. Viewers got `ended`, which stops players for good.

**Cause.** A newcomer took the place of any lost source, even one that was only out of reach, and even though a finished one had left a place.

**Fix.** A newcomer takes the place of the last source to go, or else a finished one's. One that went with its ingress keeps its place until that relay is back without it, or its name is live elsewhere.
A roster lists such a name twice, so a relay that starts during the partition knows too. An older relay reads that as the same loss.

**Tests.** `TestEveryRelayTellsALossFromAFinish` and `TestARelayThatRestartsLearnsOfEarlierLosses` in `internal/core/route`.

**Cost.** Where a relay cannot know, it says `unavailable`. So it does if an ingress is gone for good, and its source comes back elsewhere under a new name and finishes. A source with a fixed name is not affected.
