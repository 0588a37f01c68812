# HLS players with valid tokens stop when their channel ceases to be public

**Found by** an independent test of the operator's tools.

**How it shows.** With `public: [news]`, play `/hls/news/one/index.m3u8?jwt=TOKEN` with a token that allows the channel. Take `news` out of `public`, as at the end of a free preview.
Within 2 s every playlist is answered with 401, and ffmpeg exits. `hitless watch` with the same token plays on. docs/settings.md says that a change to `public` applies to new connections.

**Cause.** `Handler.permit` (internal/session/hls) drops the token for a public channel, so that caches can share the answer. The index's links then have none, and a player never loads the index again.

**Open.** `TestAPlayerWithATokenGoesOnWhenItsChannelStopsBeingPublic` in `internal/session/hls` is expected to fail.

**Tried.** Keeping a good token in the index's links mends it, but makes that index private, where hls.md and `TestTokens` say that a public channel's is public.
