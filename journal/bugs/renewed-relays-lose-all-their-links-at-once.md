# Relays that have renewed their certificates lose all their links at once

**Found by** an independent test of the fixes to the door. The fix for [a retired authority](retired-authority-keeps-its-links.md) caused it.

**How it showed.** Run `hitless certs --all` in good time, and copy the files. When the old certificates expire, every link that is older than the renewal closes, and each relay is alone until it has dialled again.
Removing an old authority does the same, though every relay has a certificate from the new one. With round trips of 280 ms, viewers waited up to 6.3 s and skipped up to two groups. dcde4000 keeps its links.

**Cause.** `Manager.CloseUntrusted` (internal/session/link) checks the certificate of the link's handshake, and nothing tells a link of a renewal. Certificates that were issued together expire together.

**Fix.** At each reload a relay signs each link's TLS secret with its certificate, and sends that. A link lasts while either certificate is valid.

**Test.** `TestLinksOutliveCertificatesThatWereReplacedInTime`, in `test/e2e`.

**Cost.** One more message in protocol 6. A peer of dcde4000 can't send it, so its links are still made again at that moment.
