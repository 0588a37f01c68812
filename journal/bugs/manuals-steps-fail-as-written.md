# The manual's steps for pools, services and the cache fail as written

**Found by** an independent test that ran a secured station from the manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A pool's edge had a certificate for `localhost` alone | Only `address` went into it | So does `public-address` | `TestACertificateHasTheHostThatViewersAreSentTo` |
| The manual's pool made the mesh file invalid | Its item also linked the two gateways, a second time | Beside a pool, a named pair gives way to another item | `TestAPoolsItemLeavesANamedPairToItsOwn` |
| No packaged service started | No step installed `ca.crt` | The steps do | `TestTheManualsInstallBringsWhatThePackagedSettingsName` |
| The cache did not start on Debian | It has no `/var/cache/nginx` | The folder is `/var/cache/hitless-hls` | The same |
| An alert named a public certificate that was not there | The mesh's was reported twice | Only a `public-cert` is | `TestARelayWithNoPublicCertificateReportsOneExpiry` |

**Cost.** `hitless certs` issues a new certificate, with the same key, to a relay whose `public-address` has another host.

`scripts/check-deployment` now follows the page with its own snippets, from the built package, and starts the five services and the cache. It plays ssh and systemctl itself, so the units' sandboxes are still untested.
