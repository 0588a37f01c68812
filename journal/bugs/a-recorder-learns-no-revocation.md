# A recorder learns no revocation beside a public certificate, or once its relay is removed

**Found by** an independent test of the operator's tools.

**How it showed.** With `public-cert` at the relays and `--ca ca.crt` at the recorder, as the package has it, the recorder served tokens that the mesh had revoked.
So did one that had the `--name` of a relay which had since been removed, even for a token in its own file. Both looked healthy.

**Causes.** The recorder's question did not name the authorities that it trusts, as every other client does, so it was shown the public certificate.
Relays refused the question of a relay that their file lacks, and the recorder's own reload failed on the missing name before it read any revocation.

**Fix.** It names its authorities. A relay answers any certificate of the mesh that has not been revoked, since the list holds only digests.
A file that doesn't load [still revokes](a-slip-in-the-mesh-file-drops-its-revocation.md), and the recorder has `hitless_reload_failed`, and so its alert.

**Test.** `TestARecorderLearnsRevocationsBesideAPublicCertificateAndOnceItsRelayIsRemoved`.

**Cost.** A removed relay can read the digests of what is revoked.
