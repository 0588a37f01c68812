# Two sounds with one label change places when their sender reconnects

**How it showed.** ffmpeg sent two tones, was killed, and came back with them in the other order. A library viewer, a stock one and an HLS player each recorded both tracks.

| The tracks | Input | At c47ae07b |
|---|---|---|
| Each has its language | SRT caller and listener, UDP, MP4 | Kept |
| One has a language | SRT, UDP | Kept |
| Neither has, and each keeps its PID | SRT | Swapped, with no signal |

That table is of the library and HLS. With the fix all three viewers kept their sound in those cases, and with one language on both tracks, or a role on one.

**Cause.** Sounds that no label tells apart were named in the order of the programme's table.

**Fix.** Those with one label and codec are named in the order of their PIDs. To remember the last connection's names would not do: a partner that has restarted would not know them, and a failover would swap the two.

**Test.** `TestSoundsWithOneLabelKeepTheirNamesWhateverTheOrderOfTheTable` in `internal/clients/transmux`.

**What no rule can tell.** Untagged sounds that swap their PIDs too, as ffmpeg's do by default, are the same feed with other content.

**Cost.** A feed that lists such sounds against the order of their PIDs has their names swapped once, at the upgrade.
