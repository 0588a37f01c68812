# The limits on HTTP requests held on only some versions

**Found by** an independent test of the transports.

**How it showed.** HTTP/2 gave an unfinished request 60 s, not 10. HTTP/3 refused 20 kB of headers, and served over 250 requests at once.

**Cause.** Package http replaces a deadline that is set on an HTTP/2 connection. HTTP/3 had limits of its own.

**Fix.** A timer follows HTTP/2's frames. HTTP/3 takes 32 KiB, and makes the 251st request wait.

**Test.** internal/transport/limits_test.go.

**Cost.** None that is known.

**Tried, and left.** Rejecting the 251st request made quic-go's client open another connection. A session on WebSocket or WebTransport that never sends its setup is still not closed: its URL has already authorized it, and it gives way as any idle session does.
