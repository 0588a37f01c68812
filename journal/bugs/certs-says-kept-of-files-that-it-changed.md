# `hitless certs` says "kept" of files that it has changed

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** In the first step of replacing the authority, each relay's folder was `kept`, though its `ca.crt` was new and had to be copied. A relay whose
own certificate had expired logged nothing.

**Cause.** The word was about the certificate alone. Only peers' expiries were watched.

**Fix.** Such a folder is `edited`. A relay logs an error when one of its certificates expires. It stays ready, since a mesh's certificates expire together, and
a balancer would then also drop the viewers who are playing.

**Test.** `TestCertsSaysWhichRelaysFilesItHasChanged` in internal/cli, and `TestARelayLogsItsCertificatesExpiryOnce` in internal/daemon.
