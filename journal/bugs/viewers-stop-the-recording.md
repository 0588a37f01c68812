# Viewers stop the recording

**Found by** an independent test of the recorder, a test of the guards, and a review.

**How it showed.** Idle clients with no token took every open file, and nothing was saved. A request's body was awaited for ever. 150 slow readers of a day's playlist took 1.5 GB.

**Cause.** The server had no limit on connections, requests or answers.

**Fix.** Connections leave the store its files, and those that have shown no right to watch give way first. A playlist is held compressed. Answers share a pool of memory, of which no address can take all. Clients take turns at a channel's playlists, and channels at the whole. The same readers took 176 MB.

**Tests.** `TestConnectionsAreBoundedAndStrangersGiveWay`, `TestARequestWhoseBodyNeverComesIsClosed`, `TestSlowReadersHoldLittleAndLeaveOthersRoom`, in `internal/clients/record`.

**Cost, and what is left.** Every playlist is compressed, even for a client that takes it plain. Writing it to the socket page by page was not built: a slow reader would keep pages that the cache had dropped, and a compressor of its own.
