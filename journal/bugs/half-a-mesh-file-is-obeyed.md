# Half a mesh file expels peers and lifts revocations

**Found by** a tester of access and operations.

**How it showed.** A copy stopped for over a second, as on a full disk. Cut within `relays`, the relay expelled its peers, and showed no fault. With `defaults` last, a revoked token worked again.

**Cause.** A second without change was the only sign of a whole file, and most cuts of YAML are valid YAML.

**Fix.** A reload that the relay starts by itself fails if it would lose a relay, a link or a revocation, or widen `public`, and the missing text could be at the file's end (internal/daemon/config/cut.go). That goes by which lists are still open where the file stops. A file that ends with YAML's `...`, or SIGHUP, confirms it.

A relay that starts has no file to compare with. So a comment at a file's top can promise the `...`, and a file that breaks that promise never loads: at a start, on SIGHUP or in `hitless check`. `hitless init` writes both lines. A PEM file that stops within a block is refused too, where it lost its last authority or the end of its chain in silence.

**Test.** `TestNoFirstPartOfAFileCostsAPeerOrARevocation` cuts files at every byte, with their sections in every order. `TestADeliberateEditIsTakenAtOnceOrWithAnEndMarker` has the ordinary edits, and test/e2e has `TestHalfAMeshFileExpelsNobodyUnlessTheOperatorConfirmsIt` and `TestHalfOfASealedMeshFileIsRefusedOnSIGHUPAndAtAStart`. See also `TestNoFirstPartOfAFileThatPromisesAnEndMarkerLoads`, `TestNoFirstPartOfTheFileThatInitWritesLoads` (internal/cli) and `TestAFileThatStopsWithinItsSecondCertificateIsRefused` (internal/auth).

**Cost.** A deliberate edit that drops the file's last link or one of its ends, or a relay or revocation at its very end, or all of `defaults` with its revocations, needs the marker or SIGHUP. It is byte for byte what a cut leaves. Both lines load in earlier releases. Lines can't be appended to a file that has them.

**Tried, and left.** Refusing a strict prefix of the file in force misses the usual case, in which the file being copied is a new one. Letting the last item lose an end let through a `between` list with one relay a line that was cut, and an item that was being split into pairs. Links that are reordered and cut in one copy can be lost at this end, though they last while the other end lists them.

**Still open, for a file without the two lines.** A relay that starts, or gets SIGHUP, takes a valid half (`TestARelayDoesNotStartWithHalfAFileThatPromisesNoEndMarker`, expected to fail). Such a half is byte for byte a smaller mesh file, which must go on loading, so no rule can refuse the one and take the other. A copy kept on disk would not help a first start, and would make a restart ignore a deliberate edit. Any reload also takes a half that lacks only other settings, such as `public-cert`, and a PEM file that stops between two blocks. Each of those is byte for byte a deliberate edit too: the removal of that setting, or of the last authority.

**With a [line-up](../line-up.md).** A file with `channels` must have the end marker, and a relay does not by itself take one that has lost them (`TestNoFirstPartOfALineupIsObeyed`). A cut above that key still starts a relay, unless the file has the first line too.
