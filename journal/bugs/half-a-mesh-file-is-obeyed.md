# Half a mesh file expels peers and lifts revocations

**How it showed.** A copy stopped for over a second, as on a full disk. Cut within `relays`, the relay expelled its peers, and showed no fault. With `defaults` last, a revoked token worked again.

**Cause.** A second without change was the only sign of a whole file, and most cuts of YAML are valid YAML.

**Fix.** A reload that the relay starts by itself fails if it would lose a relay, a link or a revocation, or widen `public`, and the missing text could be at the file's end (internal/daemon/config/cut.go). That goes by which lists are still open where the file stops. A file that ends with YAML's `...`, or SIGHUP, confirms it.

**Test.** `TestNoFirstPartOfAFileCostsAPeerOrARevocation` cuts files at every byte, with their sections in every order. `TestADeliberateEditIsTakenAtOnceOrWithAnEndMarker` has the ordinary edits, and test/e2e has `TestHalfAMeshFileExpelsNobodyUnlessTheOperatorConfirmsIt`.

**Cost.** A deliberate edit that drops the file's last link, or a relay or revocation at its very end, or all of `defaults` with its revocations, needs the marker or SIGHUP. It is byte for byte what a cut leaves. The marker loads in earlier releases.

**Tried, and left.** Refusing a strict prefix of the file in force misses the usual case, in which the file being copied is a new one. Links that are reordered and cut in one copy can be lost at this end, though they last while the other end lists them.

**Still open.** A relay that starts, or gets SIGHUP, takes a valid half (`TestARelayDoesNotStartWithHalfAFile`, expected to fail). It keeps nothing on disk to compare with, and to require the end marker would stop every existing file from loading. The documented copy renames, and with `defaults` first, as `hitless init` writes it, no valid half lacks its revocations.
