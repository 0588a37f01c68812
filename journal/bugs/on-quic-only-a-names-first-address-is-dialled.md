# On QUIC only a name's first address is dialled

**Found by** a tester of the client libraries.

**How it showed.** A name resolved to two relays, and the first was dead. A Go viewer on QUIC or WebTransport was told `unavailable`. With a name server that did not answer, `Publisher.Close` took 10 s.

**Cause.** `net.ResolveUDPAddr` returns one address, and takes no context.

**Fix.** The lookup obeys the context. Each address gets 150 ms before the next is tried beside it, and the first to answer wins.

**Tests.** `TestANameWithSeveralAddressesReachesTheOneThatLives` and `TestADialObeysItsContextWhileANameIsLookedUp` in `internal/transport`.

**Cost.** A relay that takes over 150 ms to answer may have a handshake begun at the name's next address too.
