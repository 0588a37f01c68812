# A relay that was removed can still make passes (closed)

**How it shows.** Whoever held a relay can go on watching any channel at its site after it has left the mesh file, with a token that nobody signed.
It can't publish or take a source that way. The second reading of the [QUIC server](../quic-gate.md) found it.

**Why.** A pass stands in for a viewer's signature, on the ground that a relay can already watch everything. Each relay tells its secret for passes to
all of its site, and keeps it until it restarts. A new signing key helps only while its public half is unknown.

A new secret at each reload would not do: a neighbour that has not yet reloaded would hand it on. The secret should change every few minutes, and a pass be made
when it is sent. What that costs the viewers whose passes lapse has to be measured.

**Outcome.** The pass was taken out. It saved a sixth of a second connection's CPU, and packets limit a crowd's moves before that does. Removing a relay must end its access.
[pass.patch](../pass.patch) has it, with `TestARelayThatWasRemovedCanMakeNoPass`, which it fails.
