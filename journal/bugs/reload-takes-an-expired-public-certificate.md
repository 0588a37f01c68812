# A reload replaces a valid public certificate with an expired one

**Found by** an independent test of the operator's tools.

**How it showed.** An expired `public-cert` was restored from a backup. The relay loaded it, `hitless_reload_failed` stayed 0, and new clients refused the relay.

**Cause.** `Store.Reload` did not look at that certificate's dates.

**Fix.** The reload fails if the new certificate is out of date and the one in use is not. One that starts later, as on a machine with a slow clock, is tried again at its start. A certificate that expires in place still stops neither a start nor a revocation.

**Test.** `TestAReloadKeepsAValidPublicCertificateOverOneThatIsOutOfDate` in `internal/auth`.
