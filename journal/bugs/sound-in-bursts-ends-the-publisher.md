# A language that comes in bursts takes the whole channel off the air

**Found by** a tester of the clients and connectors.

**How it showed.** A second language was sent for 1.5 s and away for 3 s. After 14 s both publishers exited with "14s of audio1 has come and made no group".

**Cause.** [Long holes in sound](lost-sound-breaks-lip-sync.md) had begun to abort their groups, and any one track that made no groups ended the source.

**Fix.** For sound that is a warning, while another track makes groups.

**Test.** `TestSoundThatComesInBurstsDoesNotEndThePicture` in `internal/clients/grouping`.

**Cost.** Such a track is itself silent: bursts that fill no group are not published.
