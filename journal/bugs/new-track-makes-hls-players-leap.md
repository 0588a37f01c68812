# A track that comes or goes makes a relay raise an HLS player's numbers

**Found by** a tester of the libraries and connectors, from the code.

**How it showed.** In a test, a channel gained or lost a track in a format of its own, as when a standby with surround sound starts. A relay that began to serve it afterwards gave earlier players a leap, though no relay had listed a discontinuity.
A leap makes ffmpeg repeat a playlist, and stops hls.js when it returns to another relay.

**Cause.** A bookmark had one checksum of all the catalog's formats, and any difference passed for a missed discontinuity.

**Fix.** It also has a checksum of each track's name and of its format. Only a track that has both the same name and another format counts.

**Test.** `TestATrackThatComesOrGoesMovesNoNumbers` in `internal/session/hls`.

**Cost.** Eight characters for each track in a playlist's URL. If a track comes after a player has joined and then changes format, a relay that missed both lists a lower discontinuity sequence, which hls.js forgives.
