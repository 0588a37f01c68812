# A QUIC client's stateless reset is ignored

**Found by** [a model's reading of the QUIC server](../quic-gate.md) against its RFCs.

**How it showed.** A client that had restarted on the same port answered with a reset, and its connection stayed until it timed out.

**Cause.** A reset has a random ID, and connections were found only by ID. Mending that alone failed: the server never left the client's first ID, which has no token.

**Fix.** A datagram that belongs to no connection is looked up by a keyed hash of its last 16 bytes. After two probe timeouts in a row the server changes to an ID that has a token.

**Tests.** `TestAClientsStatelessResetEndsItsConnection`, in `transport/quic/server`.

**Cost.** A look-up for each stray packet. A client that keeps answering is sent nothing more.
