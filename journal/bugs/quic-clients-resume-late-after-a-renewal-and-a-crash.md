# After a renewal of certificates, a relay's next crash stalls its QUIC clients

**Found by** an independent test of the operator's tools.

**How it shows.** Watch over `moql://` or `https://`, listing one relay. Run `hitless certs --all`, and let the relay reload. Later, kill it and start it again within a second.
The viewer waits 5.3 s between 2 s groups and skips one, so playback resumes over 3 s after the relay is back (P2). A lone source on QUIC costs its viewers one or two groups, and up to 6 s.
Without the renewal nothing is skipped, and no wait reaches 3 s. Stock clients, which depend on the same reset, were not tried.

**Cause.** `Store.RestartSecret` derives the key for stateless resets from `relay.key`, and `relay.Start` reads it once. A renewal makes a new key. So the running relay goes on issuing reset tokens that its next life cannot make, for however long it runs, and clients wait out their limit of silence.

**Fix.** A renewal keeps the key. Deriving the secret again at a reload would not have been enough, since clients that are connected already hold tokens of the old one.
When a reload finds another key, the relay changes its secret and gives every client new connection IDs, with Retire Prior To, so that all hold tokens of the new one.

**Test.** `TestAQUICViewerResumesInTimeWhenARelayCrashesAfterARenewal` in `test/e2e`.
`TestAQUICViewerResumesInTimeWhenARelayCrashesAfterItsKeyWasReplaced` is beside it, and `TestAResetWorksAfterTheSecretHasChanged` is in `transport/quic/server`.

**Cost.** A packet or two for each connection when the key changes. A relay that crashes before it has loaded the new key still leaves tokens that its next life cannot make.
