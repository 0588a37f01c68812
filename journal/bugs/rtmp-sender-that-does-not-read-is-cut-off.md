# An RTMP sender that doesn't read is cut off

**Found by** an independent test against the standards.

**How it showed.** A sender only wrote once it was publishing. When acknowledgements had filled the connection, the ingest stopped reading, and the channel was unavailable.

**Cause.** They were written by the goroutine that reads.

**Fix.** Another goroutine writes them, and further ones are left out while 16 wait.

**Test.** `TestAnRTMPSenderNeedNotReadItsAcknowledgements` in `internal/clients/ingest`.

**Cost.** None that is known.
