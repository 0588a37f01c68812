# A cache that ignores the query leaks a private channel

**Found by** a trial of the manual as a broadcaster would use it.

**How it showed.** A segment that was fetched with `?jwt=` was `Cache-Control: public`. nginx with `$uri` as its key then served it to anybody.

**Cause.** The relay relied on the cache's key to hold the token. That gained nothing where each viewer has a token of their own.

**Fix.** Whatever took a token is `private`. The packaged cache ignores that, since it checks each viewer's token itself.

**Tests.** `TestTokens` in `internal/session/hls`, and "a cache that ignores the query gives nothing of a private channel" in `test/interop/cdn.test.ts`.
