# A relay admits more viewers than it has memory for

**Found by** a tester of crowded relays.

**How it showed.** With `GOMEMLIMIT=150MiB` a relay admitted 2,600 to 3,000 viewers on QUIC and grew to over 265 MB. The collector took its core, and thousands of groups were skipped.

**Cause.** Only the cache knew of the limit.

**Fix.** Newcomers are refused once the live heap and the stacks hold 55% of the process's memory, and movers at 68%, before the handshake where the client names its purpose. Only a collection
tells what is live, so sessions that have come or gone since the last are counted at a usual size (`viewer/memory.go`). A figure that keeps viewers out is renewed by a collection after 5 s. Past the movers' limit a session may have 16 requests open. The same load then skipped nothing.

**Test.** `TestAdmissionCountsMemory`, in `internal/session/admit`.

**Cost.** A relay with little memory admits fewer. Caches and HLS count towards the same share.
