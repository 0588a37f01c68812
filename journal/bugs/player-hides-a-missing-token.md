# The player hides a missing token

**Found by** an independent test of the pages.

**How it showed.** On a secured channel with no token, `<hitless-player>` said that the channel would play when it returned.

**Cause.** A missing or invalid token shows as `unavailable`, since a relay may yet get its key. The player had one message for that state.

**Fix.** The library's detail says that access was refused. The player then shows the relay's words and reports an `unauthorized` error, and keeps trying.

**Test.** "a missing token is named as the cause, until the channel plays", in web/test.

**Cost.** None that is known.
