# Reports of freezes fill a relay's memory

**Found by** an independent test of the guards.

**How it showed.** A client with no token asked for `access?CMCD=bs` of 19,000 made-up channels under a public prefix, in URLs of 31 kB. The heap went from 4 to 598 MiB for good, and newcomers were refused. With 20,000 names it also set every real count to 0.

**Cause.** Any name was counted, under a key that was a substring of the request's line, and so kept all of it. A full table was emptied.

**Fix.** Only a channel that the relay knows is counted. A full table gives up one channel that has left the mesh. Every text that outlasts a request is copied: the names of channels and tracks, and the keys of written playlists, had the same fault.

**Test.** `TestRequestsLeaveNothingOfTheirTextBehind`.
