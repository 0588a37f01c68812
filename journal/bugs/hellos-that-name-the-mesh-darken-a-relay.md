# Hellos that name the mesh darken a relay's viewers

**Found by** an independent test of the transports.

**How it showed.** A client with no certificate kept 2,000 hellos waiting, with the mesh's ALPN token and a P-521 share. Ten viewers of a one-core relay got nothing for 25 s.

**Cause.** Any hello that named the mesh passed the handshake queue, so thousands of key exchanges were runnable at once.

**Fix.** Such hellos wait in a queue of their own, which gives way to viewers. A real peer would starve there, so it adds a password to its hello, a hash of the token keys. That picks a second queue, which does not rest but still lets in one handshake a core for each pass of the scheduler. Links no longer take P-384 or P-521, which no relay asks for.

**Test.** `TestHellosThatNameTheMeshWaitTheirTurnAndHoldUpNoLink` (internal/transport). With the flood, the ten viewers now skip nothing.

**Cost.** A peer whose token keys differ, or that runs dcde4000, waits among the strangers. The flooded relay's own dials are not held up.

**Tried, and left.** Favouring the addresses of listed peers needs their names resolved, and fails behind a NAT or a balancer. A signature in the hello costs as much to check as the key exchange. The password can be overheard, and a token's holder could work it out from the public key, so it grants nothing.
