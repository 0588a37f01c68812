# The channel `.hitless` can be published

**Found by** a tester of access and operations.

**How it showed.** A session whose URL path was `/.hitless` announced the empty path, and became a source of the name that is kept for notices.

**Cause.** The check looked at the announced path, and not at the channel that it makes with the URL's.

**Fix.** It looks at both.

**Test.** `TestTheNoticesPathIsNoChannel` in `internal/session`.

**Cost.** None.
