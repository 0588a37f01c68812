# AAC with a layout of its own is dropped (open)

**Found by** an independent test against the standards.

**How it shows.** ffmpeg encodes `5.1(side)`, which decoded AC-3 has, with `-c:a aac`. The channel has no sound, and the publisher warns.

**Cause.** ffmpeg states that layout in a `program_config_element`, with channel configuration 0, which `sampleRate` in `internal/format/elementary` refuses.

**Tried.** It can't be relabelled as standard 5.1. The element that ffmpeg 5.1 writes begins with a pair and lists no LFE, where the standard layout begins with the centre and ends with an LFE. To reorder a block's elements takes most of a decoder, since they state no lengths.
We didn't pass it on unchanged: browsers are reported to refuse it, and its codec string is that of AAC that they play, so a player could lose the picture too. The warning and the manual now give the encoder's option.

**Test.** `TestAACWithALayoutOfItsOwnIsCarried` in `internal/clients/transmux` is marked as expected to fail.
