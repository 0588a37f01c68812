# AAC with a layout of its own is dropped

**Found by** an independent test against the standards.

**How it showed.** ffmpeg encodes `5.1(side)`, which decoded AC-3 has, with `-c:a aac`. The channel has no sound, and the publisher warns.

**Cause.** ffmpeg states that layout in a `program_config_element`, with channel configuration 0, which `sampleRate` in `internal/format/elementary` refuses.

**Tried.** It can't be relabelled as standard 5.1. The element that ffmpeg 5.1 writes begins with a pair and lists no LFE, where the standard layout begins with the centre and ends with an LFE. To reorder a block's elements takes most of a decoder, since they state no lengths.

Three forms were played in Chromium, with a tone in each channel:

| Header | Blocks | Result |
|---|---|---|
| The encoder's layout | Unchanged | Media Source refuses it |
| Standard 5.1 | Unchanged | ffmpeg cannot decode it |
| Standard 5.1 | Each begins with the encoder's layout | It plays, and each tone is in its channel |

**Fix.** The third form, for ADTS, RTMP and LATM. The library that reads LATM stops at a layout, so that is taken out first. Silence that fills a hole has the same layout, in the publisher and in HLS.

**Test.** `TestAACWithALayoutOfItsOwnIsCarried` and `TestAACWithALayoutOfItsOwnIsCarriedFromLATM` in `internal/clients/transmux`.

**Cost.** Nine bytes a block. A decoder that goes by the header alone fails on such sound, and may stop the picture with it. Only Chromium's and ffmpeg's were tried.

**Seven channels** have no standard header that Chromium takes, so they get that of 7.1. With a tone in each, Chromium played 6.1 with its rear centre in both rear channels, and 7.0 with every tone too. `TestAACWithSevenChannelsIsCarried` has them.

**Left out still**, with the warning: a feed that a receiver joins after its only statement of the layout, as ffmpeg's on UDP.
`TestAACWhoseOnlyStatementOfItsLayoutWasMissedIsCarried` is marked as expected to fail. The later blocks list their channels but not where those stand, so a receiver that missed the layout could only guess it.
