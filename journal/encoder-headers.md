# An encoder's header, and a standby with another one

## The problem

Headers were parsed into a small model and built again. Ordinary broadcast input showed what the model lacked: a second picture parameter set and `avc3` were
refused, an edit list was ignored and cost 0.7 s of lip sync, and languages and colours were dropped. A standby in stereo took over from 5.1 with no alarm,
and its sound could not be decoded. With picture and sound from different sources, the catalog changed 14 times in 22 s.

## Carrying the header

The encoder's `trak` box is passed on as bytes. Only its ID, timescale, dates, edit list and bitrates are rewritten. Bitrates were the earlier reason for
not doing this: ffmpeg's copy writes the rate of its first few packets (72,297 and 72,104 bit/s for two cuts of one tone), so two receivers of one feed would
differ. They are zeroed. A round one was asked of an encoder, and goes in the catalog for HLS.

An edit list moves decode times. Moving composition offsets instead would keep a group at time 0 that has B-frames, but would make every offset negative, and
is wrong for sound and for a long trim.

## Which header a group needs

| Option | Verdict |
|---|---|
| Go by the latest catalog | It is another track, so it races with the group. The edge also learns the supplier only as it delivers the group. |
| Hold the group until the catalog is out | It adds to the hit of every failover, and nothing orders two QUIC streams. |
| List a header for each source, and go by the group's source | Only our libraries learn the source, and like pairs would no longer have equal catalogs. |
| **Put the header in the group's first frame, in a `free` box** | Chosen. About 3 kbit/s a track at 2 s groups. Chromium, ffmpeg and `<moq-watch>` skip it. |

Stock players still need the catalog. The edge merges the live sources' catalogs, and describes each track by its supplier: the case above now has no change.
Keeping to one source's catalog would also have stopped the flapping, but would have described the sound wrongly.

## One MP4 through a change

ffmpeg 5.1 skips a second `moov`, and `hitless watch | ffplay -` is the common use.

| Change | Tried | Result |
|---|---|---|
| AAC's layout or rate | An ADTS header on each sample, which ffmpeg's decoder obeys | Chosen: 0 errors in 938 frames. It is not standard MP4, so it begins only at the change. |
| The codec | A new header in which the track has a new ID, so that ffmpeg would skip it | A wrong guess. ffmpeg stops at the unknown ID, and the sound with it. |
| The codec | A new header with the same ID | Chosen. A reader that follows headers plays all of it. ffmpeg keeps the sound, and gets the picture back with the first codec. |

## What ffmpeg's copy loses

An RTMP sender's new sequence header never reaches the MP4. With `h264_mp4toannexb`, `h264_metadata`, `dump_extra`, `extract_extradata` or `h264_redundant_pps`
the output still gave 10 to 38 lines of decoder errors, so that recipe encodes the picture again. All recipes encode the sound again, for the same reason.
