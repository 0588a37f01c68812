# Any viewer passes by nginx's cache with a malformed preview

**Found by** an independent test of the fixes to nginx's file. The fix for [previews](nginx-answers-with-another-requests-file.md) caused it.

**How it showed.** With `?source=%` and an ordinary token, 20 of 20 requests for one segment were fetched from the relay, whose admission does not count players behind a cache. dcde4000 fetches it once.

**Cause.** nginx caches nothing that names a source. `Handler.serve` (internal/session/hls) drops a parameter that does not parse, and so asks for no operator's token.

**Fix.** The relay refuses a query that has `source` and does not parse.

**Test.** `TestAMalformedPreviewIsNoWayPastACache`, in `internal/session/hls`.

**Cost.** None that is known.
