# A stream key or a passphrase is logged after a small slip

**Found by** an independent test of ingest.

**How it showed.** `rtmp://HOST/live/KEY/stream1` and the stream id `KEY,latency=200` put the key in the log as a channel. `--srt` with a URL printed its passphrase.

**Cause.** A key was known only as the whole last part of the path, and errors from the system quote their arguments.

**Fix.** An order is refused if a key, token or passphrase is anywhere in a part that is logged. Every command's last error passes through the same filter.

**Test.** `TestNoSlipPutsAKeyOrAPassphraseWhereItIsLogged` (internal/clients/ingest) and `TestAnErrorQuotesNoSecretFromTheCommandLine` (internal/cli).

**Cost.** None that is known.
