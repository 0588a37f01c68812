# Two equal runs of routing send different adverts

**Found by** `TestEqualInputsGiveEqualAdverts`, which failed one run in five.

**Cause.** The sources of a lost ingress were dropped in the order of a map. A newcomer takes the place of the last to go, and adverts of stranded sources say which that was.

**Fix.** They are dropped in sorted order. The test then passed 200 times running.

**Cost.** A sort of an ingress's sources when it is lost.
