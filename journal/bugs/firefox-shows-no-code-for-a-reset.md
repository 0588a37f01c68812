# Firefox shows no code for a refusal (open)

**Found by** [the check of the QUIC server](../quic-gate.md), which blamed the STOP_SENDING that comes with the reset.

**Tried.** A page made 20 requests for a track's info and 20 subscriptions, all of which were refused, over WebTransport.

| The relay | Chromium 156 | Firefox 157 |
|---|---|---|
| Resets and stops the stream | 40 errors with the code | 40 of `TypeError: Error in input stream` |
| Only resets it | Not run | The same |

So the stop is not the cause, and the relay is unchanged. The test that asked for no stop has been removed. The notices have the same codes, on a stream that is not reset.
