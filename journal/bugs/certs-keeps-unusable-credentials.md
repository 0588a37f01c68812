# `hitless certs` prints `kept` for credentials that no relay can load

**Found by** an independent test of the operator's tools.

**How it showed.** A relay's certificate had expired, its key was lost, or a renewal had failed on a full disk. The relay's error said to run `hitless certs`, which exited with 0 and mended nothing. The failed renewal had also destroyed the working key.

**Cause.** The command looked only at the certificate's hosts. A renewal replaced two files, one after the other.

**Fix.** The command loads each directory as a relay would, and issues a certificate if that fails. A renewal keeps the key, so it replaces one file, which is synced and renamed into place. A directory that was copied from another relay gets a new key.

**Cost.** A renewal no longer changes a relay's key. Deleting `relay.key` first does that.

**Test.** `TestCertsMendsWhatARelayCannotLoad` in `internal/cli`.
