# A feed whose times go back, or wrap

## Times that go back

A sender restarted 40 s earlier, and the channel stayed dark with nothing in the log. The check for falling times never fired, because ffmpeg's muxer
dates each such sample one tick after the last.

| Option | Verdict |
|---|---|
| Let ffmpeg smooth the jump, without `-copyts` | Two receivers would no longer agree. |
| Date the samples again from their count | Their composition offsets are lost too, and the pair would disagree. |
| Exit when no input has come for a while | Too slow as the only rule, and a feed that is merely absent would come back by itself. |
| **Exit after 50 samples that don't advance, or seven groups' worth without a group** | Chosen. The publisher exits about 3 s after the restart, where it was still dark after 25. |

An ffmpeg that encodes wrote nothing at all after the jump. With `-fps_mode passthrough` it behaves like the copy.
Users write their own commands, though, and from the pipe that silence looks the same as an absent feed. So the publisher also exits after 30 s without input.
For an absent feed under a supervisor that costs one restart while there is nothing to send, since the wait for the first input has no limit. Without a supervisor it
ends a source that would have come back, which `--input-timeout 0` avoids. The other default left a channel dark for as long as its times had gone back, up to a day.

## Wraps

| Option | Verdict |
|---|---|
| Choose the count of wraps that is nearest to Unix time | It needs no mesh, but trusts wall clocks, splits a pair whose feed is half a wrap from them, and renumbers every running channel. |
| The relay moves the numbers | The times inside the MP4 fragments must move too, as a wrap is no whole number of groups. |
| **The publisher watches its channel for one group** | Chosen. It works with relays that are not upgraded. Its token must allow watching. |

The question is asked as the process starts, so the 2.5 s in which ffmpeg analyses a feed hide it. The input is held for 2 s at most, as a first source
gets no answer. A receiver without a feed stops asking after 10 s, and asks again when the feed comes. An answer that comes later still moves the times, for a receiver that started while its relay was out of reach.
