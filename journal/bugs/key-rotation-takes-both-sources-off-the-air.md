# Rotating the token key takes both sources off the air

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** Both ingests cut off their encoders when the old key was deleted, though their key files had held new tokens for some time. A token that was renewed there also ended its feed when the old one expired.

**Cause.** An ingest read a key's token only when its encoder connected, and a publisher could not change its token.

**Fix.** An ingest follows the file, and the publisher shows the new token on its open connections. The relay takes it if it allows all that the old one did, so a revoked token's wider rights can't be kept by it. Otherwise the publisher dials again with the new one when it is closed. The runbook says what must be restarted.

**Considered.** Only dialling again needs no new message, but both sources of every channel would drop in the same instant. A move, as at a drain, needs a second relay, and leaves the source there.

**Tests.** `TestASourceOutlivesItsTokenOnceItHasAnother` and `TestAnIngestTakesUpAKeysNewTokenWithoutCuttingOffItsEncoder`. **Cost:** a type of stream, and a look at the file each second for each feed with a key.

**A bug of this fix,** found by an independent test of it. A new token that relays refused was the only one used at the next dial, so a slip in the key file dropped the encoder at a later drain. The publisher now dials with the last that a relay took, until that is refused. `TestANewTokenThatRelaysRefuseDoesNotReplaceAGoodOne` shows it.
