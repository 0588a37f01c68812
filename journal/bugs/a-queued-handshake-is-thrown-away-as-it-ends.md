# A handshake that has queued is thrown away as it ends

**Found by** tracing the pause of half a site, in virtual time.

**How it showed.** A mover's handshake waited 2.2 s at a busy relay. The library closed the connection 90 ms after it was up, and dialled again.

**Cause.** The limit on a dial ran until the relay's first answer.

**Fix.** A connection that is up has as long for that as for any answer (`check` in `move/conn.go`, and in the browser). In that scenario 2 viewers skip, where 8 did.

**Test.** `TestAHandshakeThatEndsJustInTimeIsKept` in `internal/policy/move`.

**Cost.** A connection that comes up late and then stalls is replaced up to 0.8 s later.
