# A hello in two packets is not asked to prove its address

**Found by** an independent test of the transports.

**How it showed.** Under load, 200 hellos whose packets were 20 ms apart all got a key exchange.

**Cause.** Half a hello was acknowledged after 5 ms, and a Retry was sent only if nothing else had been.

**Fix.** Under load the Retry takes the place of that acknowledgement. A hello that was acknowledged before the load came is refused.

**Test.** `TestUnderLoadAHelloInPiecesProvesItsAddressToo` (internal/transport/quic/server).

**Cost.** None that is known.
