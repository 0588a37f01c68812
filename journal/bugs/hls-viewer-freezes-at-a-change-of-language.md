# An HLS viewer who chooses another language freezes

**Found by** a tester of the libraries and connectors. 9e1a9ae has it too.

**How it showed.** An hls.js viewer changed language 55 s after joining. Picture and sound stopped for 3 to 4 s.

**Cause.** The relay had dropped the other language 40 s after the index was read. Its new playlist lacked the segments where the player was, 6 to 8 s behind the edge.

**Fix.** A request for one of a channel's sound tracks keeps the others too.

**Test.** `TestOtherLanguagesAreKeptWhileOneIsPlayed` in `internal/session/hls`.

**Cost.** An edge with HLS viewers carries every language of their channel. A relay that a player moved to after reading the index still starts the other languages only when asked.
