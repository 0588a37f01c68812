# A lite-04 source that stalls for 10 s as it connects is never announced

**Found by** the check of the promises from outside. 9e1a9ae has it too.

**How it showed.** A standby was paused for 10.6 s during its WebSocket handshake. Its session came up when it woke and stayed open, but it got no route, and nothing was logged.

**Cause.** The relay gave the stream on which it asks for channels 10 s to open, dropped the error, and never asked again. On lite-04 no setup follows that would ask.

**Fix.** It waits for that stream for as long as the session lasts.

**Test.** `TestASourceThatStallsAsItConnectsIsStillAskedForItsChannels` in `internal/session/source`.

**Cost.** A session that may publish, and allows the relay no stream, keeps one goroutine.
