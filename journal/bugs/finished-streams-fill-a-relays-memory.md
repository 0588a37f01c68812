# Finished streams and cancelled requests on HTTP/3 fill a relay's memory

**Found by** an independent test of the transports.

**How it showed.** With no token, four connections that cancelled their WebTransport requests made a relay hold twice its memory limit. So did, to 123%, 500 connections that each sent 1,000 finished streams for no session.

**Cause.** QUIC stops counting a stream when it is over, but HTTP/3 still held it: in the list of early streams, or in a handler that waited 10 s for the client's settings.

**Fix.** An early stream is charged until a session takes it. A request is charged and paced from the start of its handler, and its wait ends when it is cancelled. A reader that waits for a closing session's reason is charged too.

**Test.** `TestTheLedgerCountsWhatStrangersMakeARelayHold` (internal/transport) compares the heap with the ledger under five kinds of client.

**Cost.** None that is known.
