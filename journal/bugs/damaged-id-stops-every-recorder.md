# One damaged byte stops every recorder of a store

**Found by** an independent test of the operator's tools.

**How it showed.** With one byte of `store.id` changed, both recorders stopped saving and serving, and the restart that they asked for lost 36 groups.

**Cause.** Any other text was another store's.

**Fix.** Ids are random, so another's differs in nearly every byte. Bytes that are lost or zero don't count, and a quarter may be wrong. The recorder writes the file whole again within ten minutes.

**Tests.** `TestAStoreIsKnownByADamagedID`, in `internal/clients/record`.

**Cost, and what is left.** An id that can't be read at all is still an outage.
