# nginx answers with another source's picture, or another player's index

**Found by** an independent test of the clients.

**How it showed.** Through the packaged file, `?source=backup` gave the main source. ffmpeg got a browser's index, and so MP2 sound years from its picture. `cookie-origins` was undone, and `/TOKEN` was logged whole.

**Cause.** The file passed on only `from`, the relay did not say that its index varies by `User-Agent`, and nginx replaced the relay's `Access-Control-Allow-Origin`.

**Fix.** Previews are passed on and never cached. The relay names all that an answer varies by, in one field. nginx adds `*` only to its own answers, and logs only HLS paths that hold no token. It also serves `TRACK.init.mp4`.

**Test.** "nginx answers each kind of request as the relay does", in test/interop/cdn.test.ts.

**Cost.** A cache keeps an index for each kind of browser.
