# The UDP output sends nothing through a tunnel, and seems healthy

**Found by** a check of what the code assumes of other programs.

**How it showed.** Through a device with an MTU of 1280 no byte arrived. The log was silent, and `receivers` was 1.

**Cause.** It used the socket that is made for QUIC, which forbids fragments and drops errors.

**Fix.** It has a plain socket, and sends a batch in one call. An error is logged, and `receivers` is 0 while it lasts. The programme goes on, since a route may come back.

**Cost.** The kernel no longer cuts one buffer into datagrams.

**Test.** `TestUDPGoesThroughATunnelAndSaysWhenItCannotBeSent`.
