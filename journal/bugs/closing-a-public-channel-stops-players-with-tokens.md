# HLS players with valid tokens stop when their channel ceases to be public

**Found by** an independent test of the operator's tools.

**How it showed.** With `public: [news]`, play `/hls/news/one/index.m3u8?jwt=TOKEN` with a token that allows the channel. Take `news` out of `public`, as at the end of a free preview.
Within 2 s every playlist is answered with 401, and ffmpeg exits. `hitless watch` with the same token plays on. docs/settings.md says that a change to `public` applies to new connections.

**Cause.** `Handler.permit` (internal/session/hls) dropped the token for a public channel, so that caches can share the answer. The index's links then had none, and a player never loads the index again.

**Fix.** A valid token in the index's URL goes into its links. Playlists and media of a public channel still ignore it, and stay public.

**Test.** `TestAPlayerWithATokenGoesOnWhenItsChannelStopsBeingPublic` in `internal/session/hls`.

**Cost.** That index is `private`. `TestTokens` had required it to be the same as one without a token, which no fix can meet. It now requires that of an invalid token.

**The segments in between.** One that was listed before the change, and asked for after it, still got 401. A token in every link would stop caches from sharing a public channel.
So for 10 s after a relay has left a player's token out of a playlist, it serves the media that it had by then without one. Caches were already free to keep that for longer. The same test has the case.
A relay that gave out no such playlist still answers 401.
