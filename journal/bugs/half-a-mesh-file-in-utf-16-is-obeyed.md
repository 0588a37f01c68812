# Half a mesh file is obeyed if it was saved as UTF-16

**Found by** an independent test of the operator's tools.

**How it shows.** Save a file with the first and last lines from `hitless init` as UTF-16, as Windows PowerShell's `>` does. Relays run on it. Cut it after the first relay, and send SIGHUP.
The relay expels its peers, and `hitless check` passes the half. docs/configuration.md says that those lines make relays reject it, as they do in UTF-8.
A whole file in UTF-16 that has `channels` is refused for lacking the three dots, which it has.

**Cause.** The YAML library decodes UTF-16, but `promised` and `endMarker` (internal/daemon/config) are matched against the raw bytes.

**Fix.** `Parse` decodes the text first, with `textfile.Decode`. Certificates and key sets are read in the same way, since a byte order mark made them unreadable.

**Test.** `TestHalfOfASealedFileInUTF16IsRefused` in `internal/daemon/config`.
