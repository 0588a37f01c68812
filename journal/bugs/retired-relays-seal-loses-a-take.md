# A take that a retired relay has sealed is lost at the next restart

**Found by** an independent test of the operator's tools.

**How it shows.** Take the backup, retire the sources' first relay, and restart the others together. They refuse the take that the publishers bring.

**Cause.** A publisher was given a new seal only when the take changed.

**Fix.** Each relay that a publisher connects to seals the take anew. Relays also save it.

**Test.** `TestATakeOutlastsEveryProcessAndAnOldOrBadFile` in `test/e2e` covers the saving. The new seal has no test of its own.
