# `hitless certs` prints `kept`, and erases a key from a relay's file

**Found by** an independent test of the operator's tools.

**How it showed.** An outside issuer's key was added to `relays/a/token-keys.json`, as the manual says. The next `hitless certs` removed it in silence, and its viewers were disconnected. An authority that was added to a relay's `ca.crt` went the same way.

**Cause.** `Mesh.Share` copied the mesh's two files over the relay's, without reading either.

**Fix.** It merges them entry by entry. The missing fact was which entries it had copied itself, so it now lists those in `copied.json`. It also refuses to spread or replace a file that it can't parse.

Two simpler ways were rejected without being built. Keeping every key would break the runbook's way to retire one, which is to delete it from the mesh's file. Refusing whenever the files differ would break it too, since a retired key and an added one look alike.

**Cost.** There is one more file in each relay's directory. The first run in a directory of the last release has no list, and goes by the form of each entry. An outside key that was deleted from the mesh's file just before that run stays, and the command says so.

**Test.** `TestCertsKeepsWhatWasAddedToARelaysCopies`, `TestCertsKeepsAnEditOfARelaysKeyUntilTheKeyIsRetired`, `TestASigningKeyIsRetiredAsTheRunbookSays` and `TestCertsNeitherSpreadsNorReplacesAFileThatItCannotRead` in `internal/cli`.
