# A refused source retries for ever while one of its relays is down

**Found by** an independent test of ingest.

**How it showed.** The line-up listed H.265 and the feed was H.264. With its second relay down, the publisher was taken and refused 8 or 9 times in 40 s, and never exited.

**Cause.** Once a relay had answered it, a publisher took any refusal for a quarrel about its token, and waited for its other relays to agree.

**Fix.** It stops at the second refusal by a relay that had asked for its channel, since that relay took the token.

**Tests.** `TestASourceThatIsRefusedForItsTracksStopsThoughAnotherRelayIsDown` in `client`.

**Cost.** A publisher whose own relay is down stops if another relay's line-up refuses it.
